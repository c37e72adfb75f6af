#include "store/scrubber.hpp"

#include "bundle/stream.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kFirstRoundAfter = 10s;  // the fleet's last peers are still asking for what is in the cache
constexpr Duration kRest = 24h;
// About a tenth of what a slow disk can do.
constexpr std::int64_t kBytesPerSecond = 4'000'000, kFilesPerSecond = 40;

// Each run of the cache is dropped for the segment that has its first byte.
std::uint64_t next_run(std::uint64_t offset) { return round_up(offset, disk::kCacheRunBytes); }

}  // namespace

Scrubber::Scrubber(disk::FileSystem& disk, const Location& location)
    : disk_(disk), location_(location), index_(*location.index), proof_(index_) {}

Result<std::vector<std::uint32_t>> Scrubber::check(std::uint32_t segment, Reading reading) {
  return check_segment(disk_, location_.top, index_, segment, proof_, reading);
}

Time Scrubber::scrub(Time now) {
  if (index_.segments.empty()) return kNever;
  if (due_at_ == kNever) due_at_ = now + kFirstRoundAfter;
  if (now < due_at_) return due_at_;

  const std::vector<bundle::Slice> slices = index_.slices(next_);
  for (const bundle::Slice& slice : slices) {
    const std::uint64_t start = next_run(slice.file_offset), end = next_run(slice.file_offset + slice.size);
    if (start == end) continue;
    const auto file = bundle::open_entry(disk_, location_.top, index_.tree, slice.entry, disk::Access::read);
    if (file) (*file)->drop_cache(start, end - start);  // otherwise the check says what is wrong
  }
  proof_.suspect(next_);

  const Duration pause = std::max(Duration(1s) * index_.segments[next_].plain.bytes / kBytesPerSecond,
                                  Duration(1s) * (std::ssize(slices) - 1) / kFilesPerSecond);
  next_ = (next_ + 1) % index_.segments.size();
  due_at_ = now + (next_ == 0 ? kRest : pause);
  return now;
}

}  // namespace kestrel::store
