#include "store/scrubber.hpp"

#include <utility>

#include "bundle/stream.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kFirstRoundAfter = 10s;  // the fleet's last peers still need the disk
constexpr Duration kRest = 24h;
// A round begins at about a tenth of what a slow disk can do, which is all that a small copy needs. After that it goes
// at a pace that a battery does not feel, unless it would then take too long.
constexpr std::int64_t kBytesPerSecond = 4'000'000, kFilesPerSecond = 40;
constexpr Duration kRoundTimeMax = 12h;
constexpr std::uint64_t kHurriedBytes = 256 << 20, kHurriedEntries = 600;
constexpr std::int64_t kSlowerBy = 20;
constexpr Duration kRetryDelayMin = 5s;
constexpr Duration kRetryDelayMax = 10min;
constexpr Duration kLeasePause = 100ms;
// A step reads twice as much as the last if that was quick, and half as much if not.
constexpr std::uint64_t kStepBytesMin = 2 << 20, kStepBytesMax = 256 << 20;
constexpr Duration kQuickStep = 150ms;
constexpr std::uint64_t kParallelBytesMin = 8 << 20;  // less is not worth starting threads for

struct Run {
  std::uint32_t first, end;
  std::vector<std::pair<std::uint32_t, disk::Stat>> seen;
  std::vector<SegmentCheck> checks;  // none if a lease was in the way
};

}  // namespace

Scrubber::Scrubber(const Context& context, Location& location)
    : disk_(context.disk),
      parallel_(context.config.parallel),
      location_(location),
      index_(*location.index),
      proof_(index_),
      step_bytes_(kStepBytesMin),
      lookout_(context, location, proof_) {}

Time Scrubber::watch(Time now, bool complete) {
  if (complete) return lookout_.step(now);
  lookout_.stop();
  return kNever;
}

Time Scrubber::survey_at() const { return surveyed_at_ + std::max(survey_pause_, lookout_.rest()); }

void Scrubber::go_on_surveying() {
  if (!std::exchange(surveying_, true)) lookout_.begin_survey();
}

void Scrubber::end_survey(Time now, Duration pause) {
  surveying_ = false;
  lookout_.end_survey();
  surveyed_at_ = now;
  survey_pause_ = pause;
}

Result<Scrubber::Checks> Scrubber::check(Time now, std::uint32_t first, const Next& next) {
  const bool quick = now - kQuickStep < std::exchange(checked_at_, now);
  if (step_bytes_ != 0)
    step_bytes_ = std::clamp(quick ? 2 * step_bytes_ : step_bytes_ / 2, kStepBytesMin, kStepBytesMax);
  const auto count = static_cast<std::uint32_t>(index_.segments.size());
  std::vector<Run> runs;
  std::uint64_t bytes = 0;
  for (std::uint32_t at = first; at < count && bytes <= step_bytes_; at = next(at + 1)) {
    if (runs.empty() || runs.back().end != at || end_of_run(index_, runs.back().first, at + 1) == at)
      runs.push_back({at});
    runs.back().end = at + 1;
    bytes += index_.segments[at].plain.bytes;
  }
  // What this process has hashed before needs no more cores, and each thread has megabytes of buffers.
  const bool alone = bytes < kParallelBytesMin || location_.recogniser.knows(first);
  KESTREL_TRY(bundle::for_each(alone ? nullptr : parallel_, runs.size(), [&](std::size_t i) {
    Run& run = runs[i];
    auto checks = read_back(
        disk_, location_.top, index_, run.first, run.end,
        [&](std::uint32_t entry, const disk::Stat& stat) { run.seen.emplace_back(entry, stat); },
        &location_.recogniser);
    if (checks) run.checks = std::move(*checks);
    return checks || checks.error().kind == Error::Kind::busy ? Status{} : tl::unexpected(checks.error());
  }));

  // Each run is settled under its own sight of the files, so one that saw another state undoes it.
  Checks all;
  for (Run& run : runs) {
    for (const auto& [entry, stat] : run.seen) proof_.observe(entry, stat);
    for (std::uint32_t at = run.first; at < run.end && run.checks.empty(); ++at) proof_.review(at);
    if (run.checks.empty()) proof_.put_off(kLeasePause);
    for (std::uint32_t at = run.first; SegmentCheck & check : run.checks) {
      proof_.settle(at, check);
      all.emplace_back(at++, std::move(check));
    }
  }
  // While a file keeps changing, reading ahead would mostly be reading twice.
  step_bytes_ = proof_.steady() ? std::max(step_bytes_, kStepBytesMin) : 0;
  return all;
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
  const SegmentCheck check = KESTREL_TRY(read_back(disk_, location_.top, index_, proof_.cached().begin()->first));
  if (check.flaws.empty() && !check.cached.empty()) {
    return failure(Error::Kind::busy, "{}", describe_cached(location_.top, index_.tree, check.cached.front()));
  }
  while (!proof_.cached().empty()) proof_.suspect(proof_.cached().begin()->first);
  return {};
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

Time Scrubber::scrub(Time now) {
  if (index_.segments.empty()) return kNever;
  if (due_at_ == kNever) due_at_ = now + kFirstRoundAfter;
  if (now < due_at_) return due_at_;

  proof_.review(next_);

  const Duration for_bytes = Duration(1s) * index_.segments[next_].plain.bytes / kBytesPerSecond;
  const Duration for_files = Duration(1s) * (std::ssize(index_.slices(next_)) - 1) / kFilesPerSecond;
  Duration pause = std::max(for_bytes, for_files);
  const bool early =
      index_.segments[next_].end() <= kHurriedBytes && index_.slices(next_).back().entry <= kHurriedEntries;
  if (!early) pause = std::clamp(kRoundTimeMax / std::ssize(index_.segments), pause, kSlowerBy * pause);
  next_ = (next_ + 1) % index_.segments.size();
  due_at_ = now + (next_ == 0 ? kRest : pause);
  return now;
}

}  // namespace kestrel::store
