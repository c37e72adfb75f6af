#include "store/serving/scrubber.hpp"

#include <mutex>
#include <utility>

#include "bundle/stream.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kFirstRoundAfter = 10s;  // the fleet's last peers still need the disk
constexpr Duration kRest = 24h;
constexpr double kScrubShare = 0.1;  // of what a slow disk can do
constexpr std::int64_t kBytesPerSecond = 4'000'000, kFilesPerSecond = 40;
constexpr Duration kRetryDelayMin = 5s;
constexpr Duration kRetryDelayMax = 10min;
constexpr Duration kSurveyDelayMax = 5s;
constexpr Duration kLeasePause = 100ms;
// More than a hard disk can do, which several readers would only make seek.
constexpr std::int64_t kQuickBytesPerSecond = 200'000'000, kQuickFilesPerSecond = 10'000;
constexpr Duration kQuickStepMax = 250ms;
constexpr std::size_t kRunsMax = 4;  // each takes 4 MiB of memory

}  // namespace

Scrubber::Scrubber(disk::FileSystem& disk, const Location& location)
    : Scrubber(disk, location, inspect::Proof(*location.index)) {}

Scrubber::Scrubber(disk::FileSystem& disk, const Location& location, inspect::Proof proof)
    : disk_(disk), location_(location), index_(*location.index), proof_(std::move(proof)) {}

std::uint64_t Scrubber::mounting() const { return records::mounting_of(disk_, location_.top); }

void Scrubber::resume(const records::Bookmark& bookmark, std::int64_t proven_ns) {
  if (bookmark.mounting == mounting()) proof_.resume(bookmark.read);
  proof_.carry_on_from(proven_ns);
}

std::optional<std::uint64_t> Scrubber::marks() const {
  return inspect::times_show_writes(disk_, location_.top, index_.tree) ? std::optional(proof_.marks()) : std::nullopt;
}

records::Bookmark Scrubber::bookmark(bool completed) const {
  if (completed || !marks()) return {};
  return {proof_.segment_marks(), mounting()};
}

void Scrubber::hurry(Time now, const Config& config) {
  const Time began = std::exchange(hurried_at_, now);
  const std::size_t most = std::clamp<std::size_t>(config.open_files_max / 4 / disk::kRangesMax, 1, kRunsMax);
  if (const auto within = std::exchange(quick_within_, std::nullopt))
    runs_ = now - began < *within ? std::min(2 * runs_, most) : divide_up(runs_, 2);
  parallel_ = config.parallel;
}

// Each run's findings follow its own looks at the files. So whichever came first in time, a run passes only under the
// looks that it has had, and a different one makes suspects of all that file's segments.
Result<inspect::SegmentCheck> Scrubber::read_from(std::uint32_t first, const inspect::OnPass& on_pass) {
  struct Run {
    std::vector<std::pair<std::uint32_t, disk::Stat>> looks;
    Result<std::vector<inspect::SegmentCheck>> checks;
  };
  const std::vector<std::uint32_t> bounds = proof_.runs_of_suspects(first, parallel_ ? runs_ : 1);
  std::vector<Run> runs(bounds.size() - 1);
  std::mutex mutex;
  const auto pass = [&](std::uint32_t segment, ByteView plain) {
    const std::scoped_lock lock(mutex);
    if (on_pass) on_pass(segment, plain);
  };
  std::ignore = bundle::for_each(parallel_, runs.size(), [&](std::size_t at) {
    const auto look = [&](std::uint32_t entry, const disk::Stat& stat) { runs[at].looks.emplace_back(entry, stat); };
    runs[at].checks =
        inspect::read_back(disk_, location_.top, index_, bounds[at], bounds[at + 1], look, pass, &location_.recogniser);
    return Status{};
  });
  const auto bytes =
      static_cast<std::int64_t>(index_.segments[bounds.back() - 1].end() - index_.segments[first].offset);
  Duration within = Duration(1s) * bytes / kQuickBytesPerSecond;
  for (std::size_t at = runs.size(); at-- > 0;) {  // the first is about to be settled, so no look may follow its own
    for (const auto& [entry, stat] : runs[at].looks) proof_.observe(entry, stat);
    if (runs[at].checks) proof_.note_run(bounds[at], *runs[at].checks);
    within += Duration(1s) * (std::ssize(runs[at].looks) - 1) / kQuickFilesPerSecond;
  }
  const bool have_passed = std::ranges::all_of(std::span(bounds).first(runs.size()),
                                               [&](std::uint32_t at) { return proof_.has_passed(at); });
  quick_within_ = have_passed ? std::min(within, kQuickStepMax) : Duration{};
  return KESTREL_TRY(std::move(runs.front().checks)).front();
}

Result<inspect::SegmentCheck> Scrubber::check(std::uint32_t segment, const inspect::OnPass& on_pass) {
  Result<inspect::SegmentCheck> check =
      proof_.has_passed(segment) ? inspect::SegmentCheck{} : read_from(segment, on_pass);
  parallel_ = nullptr;
  if (check) proof_.settle(segment, *check), read_at_[segment] = now_;
  if (check || check.error().kind != Error::Kind::busy) return check;
  proof_.review(segment);
  proof_.put_off(kLeasePause);
  return inspect::SegmentCheck{};
}

void Scrubber::doubt(std::uint32_t segment) {
  for (const bundle::Slice& slice : index_.slices(segment)) {
    const auto file = bundle::open_entry(disk_, location_.top, index_.tree, slice.entry, disk::Access::read);
    const std::uint64_t start = slice.file_offset / disk::kCacheRunBytes * disk::kCacheRunBytes;
    if (file) (*file)->drop_cache(start, round_up(slice.file_offset + slice.size, disk::kCacheRunBytes) - start);
  }
  proof_.suspect(segment);
}

Status Scrubber::retry_cached() {
  if (proof_.cached().empty()) return {};
  const inspect::SegmentCheck check =
      KESTREL_TRY(inspect::read_back(disk_, location_.top, index_, proof_.cached().begin()->first));
  if (check.flaws.empty() && !check.cached.empty()) {
    return failure(Error::Kind::busy, "{}", inspect::describe_cached(location_.top, index_.tree, check.cached.front()));
  }
  while (!proof_.cached().empty()) proof_.suspect(proof_.cached().begin()->first);
  return {};
}

bool Scrubber::reads_first(Time now, bool is_shown) const {
  return surveyed_once() && proof_.has_suspects() && !(is_shown && now - kSurveyDelayMax > survey_at_);
}

Time Scrubber::retry_failed(Time now, const Bitmap& held) {
  if (held.all()) {
    retry_delay_ = {};
    return retry_at_ = kNever;
  }
  if (retry_at_ == kNever) {
    retry_delay_ = std::clamp(2 * retry_delay_, kRetryDelayMin, kRetryDelayMax);
    retry_at_ = now + retry_delay_;
  }
  if (now < retry_at_) return retry_at_;
  retry_at_ = kNever;
  for (auto at = held.find(false); at < held.size(); at = held.find(false, at + 1)) proof_.suspect(at);
  return now;
}

bool Scrubber::review_old_reads() {
  if (std::exchange(reviewed_, true)) return false;
  const double round = std::max(static_cast<double>(index_.tree.total_bytes()) / kBytesPerSecond,
                                static_cast<double>(index_.tree.entries().size()) / kFilesPerSecond);
  std::vector<Time> times = read_at_;
  times.push_back(now_);
  std::ranges::sort(times, std::greater{});
  const auto waited = [&](Time later, Time earlier) {
    return later - earlier > kFirstRoundAfter + from_seconds(kScrubShare * round);
  };
  const auto resumed = std::ranges::adjacent_find(times, waited);
  const Time since =
      std::max(now_ - kFirstRoundAfter - from_seconds(round), resumed == times.end() ? kLongAgo : *resumed);
  for (std::uint32_t segment = 0; segment < read_at_.size(); ++segment) {
    if (read_at_[segment] < since) proof_.review(segment);
  }
  return proof_.has_suspects();
}

Time Scrubber::scrub(Time now) {
  if (index_.segments.empty()) return kNever;
  if (due_at_ == kNever) due_at_ = now + kFirstRoundAfter;
  if (now < due_at_) return due_at_;

  proof_.review(next_);

  const Duration pause = std::max(Duration(1s) * index_.segments[next_].plain.bytes / kBytesPerSecond,
                                  Duration(1s) * (std::ssize(index_.slices(next_)) - 1) / kFilesPerSecond);
  next_ = (next_ + 1) % index_.segments.size();
  due_at_ = now + (next_ == 0 ? kRest : pause);
  return now;
}

}  // namespace kestrel::store
