#include "bundle/cuts.hpp"

#include "core/base/random.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::size_t kLaneBytes = 1 << 20;
constexpr std::size_t kWindowBytes = 64;  // a byte has left the rolling hash after this many shifts

constexpr std::array<std::uint64_t, 256> kGear = [] {
  std::array<std::uint64_t, 256> table{};
  for (std::size_t i = 0; i < table.size(); ++i) table[i] = Random::mix((i + 1) * 0x9e3779b97f4a7c15);
  return table;
}();

// The rolling hash of the bytes just before `end`.
std::uint64_t hash_before(ByteView bytes, std::size_t end) {
  std::uint64_t hash = 0;
  for (std::size_t at = end - std::min(end, kWindowBytes); at < end; ++at) hash = (hash << 1) + kGear[bytes[at]];
  return hash;
}

// Rolls `at` on towards `end`, and stops early, with true, once the hash has `bits` zeros at its top.
bool roll(ByteView bytes, std::size_t& at, std::size_t end, int bits) {
  const std::uint64_t bound = std::uint64_t{1} << (64 - bits);
  std::uint64_t hash = hash_before(bytes, at);
#pragma GCC unroll 8
  for (std::size_t next = at; next < end; ++next) {
    hash = (hash << 1) + kGear[bytes[next]];
    if (hash < bound) return at = next + 1, true;
  }
  at = end;
  return false;
}

// Where cut_all() cuts. Each lane is cut as if a chunk began at its start. The true run soon meets one of those cuts,
// and is the same from there on.
std::vector<std::size_t> find_cuts(ByteView bytes, const ParallelFor& parallel) {
  const auto next = [&](std::size_t at) { return at + first_cut(bytes.subspan(at)); };
  const auto lane_end = [&](std::size_t lane) { return std::min(bytes.size(), (lane + 1) * kLaneBytes); };
  std::vector<std::vector<std::size_t>> lanes(divide_up(bytes.size(), kLaneBytes));
  std::ignore = for_each(parallel, lanes.size(), [&](std::size_t lane) {
    std::vector<std::size_t> guessed{lane * kLaneBytes};
    while (guessed.back() < lane_end(lane)) guessed.push_back(next(guessed.back()));
    lanes[lane] = std::move(guessed);
    return Status{};
  });
  std::vector<std::size_t> cuts{0};
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    while (cuts.back() < lane_end(lane)) {
      const auto met = std::ranges::equal_range(lanes[lane], cuts.back());
      if (met.empty()) cuts.push_back(next(cuts.back()));
      if (!met.empty()) cuts.insert(cuts.end(), met.end(), lanes[lane].end());
    }
  }
  return cuts;
}

// Of the cuts in the allowed span, the one with the lowest score wins. Two runs that start at different places see
// overlapping spans, and so are likely to pick the same end.
std::size_t segment_end(ByteView bytes, const std::vector<std::size_t>& cuts, std::size_t start, std::size_t target) {
  const std::size_t last = start + segment_bytes_max(target);
  if (bytes.size() <= last) return bytes.size();
  std::size_t best = start + target;
  std::uint64_t best_score = UINT64_MAX;
  for (auto cut = std::ranges::upper_bound(cuts, start + segment_bytes_min(target)); *cut <= last; ++cut) {
    const std::uint64_t score = Random::mix(hash_before(bytes, *cut));
    if (score <= best_score) best = *cut, best_score = score;
  }
  return best;
}

}  // namespace

std::size_t first_cut(ByteView bytes, const CutRule& rule) {
  if (bytes.size() <= rule.min) return bytes.size();
  std::size_t at = rule.min;
  if (!roll(bytes, at, std::min(bytes.size(), rule.normal), rule.strict_bits)) {
    roll(bytes, at, std::min(bytes.size(), rule.max), rule.loose_bits);
  }
  return at;
}

std::vector<ByteView> cut_all(ByteView bytes, const CutRule& rule) {
  std::vector<ByteView> pieces;
  while (!bytes.empty()) {
    pieces.push_back(bytes.first(first_cut(bytes, rule)));
    bytes = bytes.subspan(pieces.back().size());
  }
  return pieces;
}

std::vector<ByteView> cut_chunks(ByteView plain, const Seams& seams, bool has_gaps) {
  std::vector<ByteView> chunks;
  auto seam = seams.begin();
  for (std::size_t at = 0; at < plain.size();) {
    if (seam != seams.end() && *seam == at) ++seam;
    const ByteView run = plain.first(seam == seams.end() ? plain.size() : *seam).subspan(at);
    const std::size_t zeros = has_gaps ? std::ranges::find_if(run, std::identity{}) - run.begin() : 0;
    const bool is_gap = zeros >= std::min(run.size(), kChunkRule.min);
    at += is_gap ? zeros : chunks.emplace_back(run.first(first_cut(run))).size();
  }
  return chunks;
}

std::vector<ByteView> cut_segments(ByteView bytes, std::size_t target, bool to_end, const ParallelFor& parallel) {
  const std::vector<std::size_t> cuts = find_cuts(bytes, parallel);
  const std::size_t left_over = to_end ? 0 : segment_bytes_max(target);
  std::vector<ByteView> segments;
  for (std::size_t at = 0; bytes.size() - at > left_over; at += segments.back().size()) {
    segments.push_back(bytes.first(segment_end(bytes, cuts, at, target)).subspan(at));
  }
  return segments;
}

}  // namespace kestrel::bundle
