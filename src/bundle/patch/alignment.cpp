#include "bundle/patch/alignment.hpp"

#include <bit>
#include <cstring>
#include <utility>

#include "bundle/patch/range.hpp"

namespace kestrel::patch {
namespace {

// A new shift must put this many more bytes right than the present one, to be worth its description.
constexpr int kGainMin = 9;
constexpr int kLookAgainBytes = 32;  // before the end of a match that gained too little
constexpr std::size_t kRecentShifts = 8;
constexpr int kKeptBytesMin = 8 << 10;

std::uint64_t word_at(const std::uint8_t* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// Every Stride-th window of Words words in some ranges of the dictionary, chained by their hashes.
template <int Words, int Stride, int Depth>
class Windows {
 public:
  static constexpr int kBytes = 8 * Words;

  Windows(ByteView dictionary, const RangeSet& ranges)
      : bits_(std::bit_width(ranges.bytes_within({0, dictionary.size()}) / Stride | 1)),
        heads_(std::size_t{1} << bits_, -1),
        earlier_(std::make_unique_for_overwrite<int[]>(dictionary.size() / Stride + 1)) {  // NOLINT(*-c-arrays)
    for (const Range& range :
         ranges.within(Range::between(0, dictionary.size() - std::min<std::size_t>(dictionary.size(), kBytes - 1)))) {
      for (std::size_t at = round_up(range.offset, Stride); at < range.end(); at += Stride)
        earlier_[at / Stride] = std::exchange(heads_[slot(&dictionary[at])], static_cast<int>(at));
    }
  }

  void each_like(ByteView bytes, const auto& take) const {
    if (std::ssize(bytes) < kBytes) return;
    int at = heads_[slot(bytes.data())];
    for (int left = Depth; at >= 0 && left > 0; --left, at = earlier_[at / Stride]) take(at);
  }

 private:
  [[nodiscard]] std::size_t slot(const std::uint8_t* bytes) const {
    std::uint64_t hash = 0;
    for (int i = 0; i < kBytes; i += 8) hash = (std::rotl(hash, 23) ^ word_at(bytes + i)) * 0x9e3779b97f4a7c15;
    return hash >> (64 - bits_);
  }

  int bits_;
  std::vector<int> heads_;
  std::unique_ptr<int[]> earlier_;  // NOLINT(*-c-arrays): most of it may never be touched
};

// Bytes that agree exactly. The new byte `at` lies over the dictionary's `at + shift`.
struct Match {
  int at = 0, size = 0, shift = 0;
  [[nodiscard]] int end() const { return at + size; }
};

class Aligner {
 public:
  Aligner(ByteView plain, ByteView dictionary)
      : plain_(plain),
        dictionary_(dictionary),
        rest_(find_kept()),
        short_(dictionary, rest_),
        long_(dictionary, rest_) {}

  // Each has another shift than the one before.
  std::vector<Match> find_matches() {
    std::vector<Match> matches;
    int shift = nowhere();
    for (int at = 0; at < size();) {
      if (agrees(at, shift)) {
        at += common(at, at + shift);
        continue;
      }
      const Match match = longest_at(at, shift);
      int gain = 0;
      for (int i = at; i < at + match.size && gain < kGainMin; ++i) gain += agrees(i, shift) ? 0 : 1;
      if (gain < kGainMin) {
        at += std::max(1, match.size - kLookAgainBytes);
        continue;
      }
      recent_[matches.size() % kRecentShifts] = shift = match.shift;
      at = matches.emplace_back(match).end();
    }
    return matches;
  }

  // Stretches each match towards its neighbours for as long as more bytes agree than differ.
  [[nodiscard]] std::vector<Run> stretch(std::vector<Match> matches) const {
    std::vector<Run> runs;
    matches.push_back({size(), 0, nowhere()});
    Match left{0, 0, nowhere()};
    for (Match right : matches) {
      const auto [left_end, right_start] = part(left, right);
      if (left_end > left.at) {
        runs.push_back({static_cast<std::uint32_t>(left.at), static_cast<std::uint32_t>(left.at + left.shift),
                        static_cast<std::uint32_t>(left_end - left.at)});
      }
      left = {right_start, right.end() - right_start, right.shift};
    }
    return runs;
  }

 private:
  [[nodiscard]] int size() const { return static_cast<int>(plain_.size()); }
  [[nodiscard]] int nowhere() const { return -size() - 1; }
  [[nodiscard]] bool lies_over(int at, int shift) const {
    return at + shift >= 0 && at + shift < std::ssize(dictionary_);
  }
  [[nodiscard]] bool agrees(int at, int shift) const {
    return lies_over(at, shift) && plain_[at] == dictionary_[at + shift];
  }

  [[nodiscard]] int common(int at, int from) const {
    const int most = std::min(size() - at, static_cast<int>(dictionary_.size()) - from);
    int count = 0;
    while (count + 8 <= most && word_at(&plain_[at + count]) == word_at(&dictionary_[from + count])) count += 8;
    while (count < most && plain_[at + count] == dictionary_[from + count]) ++count;
    return count;
  }

  // Indexing the dictionary takes most of the time. So long stretches that have not changed at all are found first,
  // from a few windows. Returns the rest of the dictionary.
  RangeSet find_kept() {
    RangeSet all, used, rest;
    all.add({0, dictionary_.size()});
    const Windows<2, 512, 2> sparse(dictionary_, all);
    for (int at = 0, end = 0; at < size();) {
      Match best;
      sparse.each_like(plain_.subspan(at), [&](int from) {
        if (const int count = common(at, from); count > best.size) best = {at, count, from - at};
      });
      at += std::max(best.size, 1);
      if (best.size < kKeptBytesMin) continue;
      while (best.at > end && agrees(best.at - 1, best.shift)) --best.at, ++best.size;
      end = kept_.emplace_back(best).end();
      used.add({static_cast<std::uint64_t>(best.at + best.shift), static_cast<std::uint64_t>(best.size)});
    }
    std::uint64_t end = 0;
    for (const Range& range : used.all()) rest.add(Range::between(std::exchange(end, range.end()), range.offset));
    rest.add(Range::between(end, dictionary_.size()));
    return rest;
  }

  // Among equals, the one nearest to the present shift.
  [[nodiscard]] Match longest_at(int at, int shift) const {
    Match best{at, 0, shift};
    const auto consider = [&](int from) {
      if (!lies_over(from, 0)) return;
      const int count = common(at, from);
      if (count > best.size || (count == best.size && std::abs(from - at - shift) < std::abs(best.shift - shift)))
        best = {at, count, from - at};
    };
    for (const int earlier : recent_) consider(at + earlier);
    const auto kept = std::ranges::upper_bound(kept_, at, {}, &Match::end);
    if (kept != kept_.end()) consider(at + kept->shift);
    short_.each_like(plain_.subspan(at), consider);
    if (best.size < 8) return best;
    // Where a short window is common, only a long one leads to the original.
    for (int ahead = 0; ahead < kLongStride && at + ahead < size(); ++ahead) {
      long_.each_like(plain_.subspan(at + ahead), [&](int from) { consider(from - ahead); });
    }
    if (at + 1 < size()) short_.each_like(plain_.subspan(at + 1), [&](int from) { consider(from - 1); });
    return best;
  }

  // Where the left run should end and the right one start, between their exact matches.
  [[nodiscard]] std::pair<int, int> part(const Match& left, const Match& right) const {
    const auto worth = [&](int at, int shift) { return agrees(at, shift) ? 1 : -1; };
    std::pair best(left.end(), right.at);
    int best_score = INT32_MIN, left_score = 0, best_left_score = 0, left_end = left.end(), passed_right = 0;
    for (int at = left.end();; ++at) {
      if (left_score > best_left_score) best_left_score = left_score, left_end = at;
      if (best_left_score - passed_right >= best_score)
        best_score = best_left_score - passed_right, best = {left_end, at};
      if (at == right.at) return best;
      left_score += worth(at, left.shift);
      passed_right += worth(at, right.shift);
    }
  }

  static constexpr int kLongStride = 4;

  ByteView plain_, dictionary_;
  std::vector<Match> kept_;
  RangeSet rest_;
  Windows<1, 2, 12> short_;
  Windows<4, kLongStride, 4> long_;
  std::array<int, kRecentShifts> recent_{};
};

}  // namespace

std::vector<Run> align(ByteView plain, ByteView dictionary) {
  Aligner aligner(plain, dictionary);
  return aligner.stretch(aligner.find_matches());
}

}  // namespace kestrel::patch
