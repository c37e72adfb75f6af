#include "bundle/patch/resemblance.hpp"

#include <queue>
#include <set>
#include <unordered_map>

#include "core/base/random.hpp"

namespace kestrel::patch {
namespace {

constexpr std::uint64_t kPageBytes = 4 << 10;
constexpr std::uint64_t kSampleEveryMin = 64, kSamplesMax = 32 << 20;  // 256 MB
constexpr std::ptrdiff_t kPagesOfSampleMax = 16;                       // a commoner window says nothing
constexpr std::size_t kVotesMin = 2;
constexpr std::uint32_t kBridgedPagesMax = 16;

const std::array<std::uint64_t, 256>& gears() {
  static const auto all = [] {
    std::array<std::uint64_t, 256> made{};
    std::ranges::generate(made, [random = Random(2)]() mutable { return random.next(); });
    return made;
  }();
  return all;
}

// The pages that have been chosen, up to a limit.
class Choice {
 public:
  explicit Choice(std::uint64_t base_bytes) : base_bytes_(base_bytes) {}

  void add(std::uint64_t first, std::uint64_t end, std::size_t pages_max) {
    for (; first < end && first * kPageBytes < base_bytes_ && pages_.size() < pages_max; ++first) pages_.insert(first);
  }
  // Closes the gaps between them, the smallest first.
  void bridge(std::size_t pages_max) {
    std::vector<std::pair<std::uint64_t, std::uint64_t>> gaps;
    for (auto at = pages_.begin(); at != pages_.end() && std::next(at) != pages_.end(); ++at) {
      const std::uint64_t count = *std::next(at) - *at - 1;
      if (count > 0 && count <= kBridgedPagesMax) gaps.emplace_back(count, *at + 1);
    }
    std::ranges::sort(gaps);
    for (const auto& [count, first] : gaps) add(first, first + count, pages_max);
  }
  // A match seldom ends where its last sample does.
  void widen(std::size_t pages_max) {
    for (const Range& range : ranges()) {
      if (range.size > kPageBytes)
        add(range.offset / kPageBytes - (range.offset > 0 ? 1 : 0), range.end() / kPageBytes + 1, pages_max);
    }
  }

  [[nodiscard]] std::size_t size() const { return pages_.size(); }
  [[nodiscard]] std::vector<Range> ranges() const {
    RangeSet set;
    for (const std::uint64_t page : pages_) set.add({page * kPageBytes, kPageBytes});
    return set.within({0, base_bytes_});
  }

 private:
  std::uint64_t base_bytes_;
  std::set<std::uint64_t> pages_;
};

// For each page, the windows that it has.
using Votes = std::unordered_map<std::uint32_t, std::vector<std::uint32_t>>;

// Takes the page that explains the most windows which no other has, again and again. Among equals, one whose
// neighbours have votes too is the likelier original. Returns how many are explained.
std::size_t cover(const Votes& votes, std::size_t windows, Choice& choice, std::size_t pages_max) {
  std::vector<bool> explained(windows);
  const auto score = [&](std::uint32_t page) -> std::size_t {
    const std::size_t fresh = std::ranges::count_if(votes.at(page), [&](auto window) { return !explained[window]; });
    return fresh == 0 ? 0 : 2 * fresh + votes.count(page - 1) + votes.count(page + 1);
  };
  std::priority_queue<std::pair<std::size_t, std::uint32_t>> best;
  for (const auto& [page, its] : votes) best.emplace(score(page), page);
  while (!best.empty() && best.top().first >= 2 * kVotesMin && choice.size() < pages_max) {
    const auto [believed, page] = best.top();
    best.pop();
    if (const std::size_t actual = score(page); actual < believed) {
      best.emplace(actual, page);
      continue;
    }
    choice.add(page, page + std::uint64_t{1}, pages_max);
    for (const std::uint32_t window : votes.at(page)) explained[window] = true;
  }
  return std::ranges::count(explained, true);
}

}  // namespace

Resemblance::Resemblance(std::uint64_t base_bytes, std::uint64_t bytes_to_add)
    : base_bytes_(base_bytes), threshold_(UINT64_MAX / std::max(kSampleEveryMin, bytes_to_add / kSamplesMax)) {
  const std::uint64_t expected = bytes_to_add / (UINT64_MAX / threshold_) / kBuckets;
  for (std::vector<Sample>& bucket : buckets_) bucket.reserve(expected + expected / 8);
}

std::vector<std::pair<std::uint32_t, Resemblance::Sample>> Resemblance::sample(std::uint64_t offset,
                                                                               ByteView bytes) const {
  const std::array<std::uint64_t, 256>& gear = gears();
  std::vector<std::pair<std::uint32_t, Sample>> samples;
  std::uint64_t window = 0, last = 0;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    window = (window << 4) + gear[bytes[at]];
    if (window >= threshold_ || window == last) continue;
    const std::uint64_t hash = Random::mix(last = window);
    samples.emplace_back((hash >> 32) % kBuckets, Sample{static_cast<std::uint32_t>(hash),
                                                         static_cast<std::uint32_t>((offset + at) / kPageBytes)});
  }
  return samples;
}

void Resemblance::add(std::uint64_t offset, ByteView bytes) {
  auto samples = sample(offset, bytes);
  // Bytes that repeat could give a sample at every step.
  samples.resize(std::min<std::uint64_t>(samples.size(), 2 * bytes.size() / (UINT64_MAX / threshold_) + 64));
  const std::scoped_lock lock(mutex_);
  for (const auto& [bucket, one] : samples) buckets_[bucket].push_back(one);
}

void Resemblance::sort(std::size_t bucket) {
  std::vector<Sample>& samples = buckets_[bucket];
  std::ranges::sort(samples);
  samples.erase(std::unique(samples.begin(), samples.end()), samples.end());
}

std::vector<Range> Resemblance::find(ByteView bytes, std::span<const Range> likely, std::uint64_t bytes_max) const {
  auto windows = sample(0, bytes);
  for (auto& [bucket, one] : windows) one.page = 0;
  std::ranges::sort(windows);
  windows.erase(std::unique(windows.begin(), windows.end()), windows.end());
  Votes votes;
  for (std::uint32_t i = 0; i < windows.size(); ++i) {
    const auto same = std::ranges::equal_range(buckets_[windows[i].first], windows[i].second.key, {}, &Sample::key);
    if (std::ssize(same) > kPagesOfSampleMax) continue;
    for (const Sample& one : same) votes[one.page].push_back(i);
  }
  const std::size_t pages_max = bytes_max / kPageBytes;
  Choice choice(base_bytes_);
  const std::size_t explained = cover(votes, windows.size(), choice, pages_max / 2);
  choice.bridge(pages_max * 5 / 8);
  if (10 * explained < 9 * windows.size() || windows.empty()) {
    for (const Range& range : likely)
      choice.add(range.offset / kPageBytes, divide_up(range.end(), kPageBytes), pages_max);
  }
  choice.widen(pages_max);
  return choice.ranges();
}

}  // namespace kestrel::patch
