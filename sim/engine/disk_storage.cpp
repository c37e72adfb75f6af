#include "sim/engine/disk_storage.hpp"

namespace kestrel::sim {

namespace {
constexpr Duration kStepTime = 50us, kChangeTime = 20us;
constexpr double kCacheBytesPerSecond = 800e6;
constexpr int kRottenBytes = 8;
}  // namespace

DiskStorage::DiskStorage(double disk_mb_s, std::uint64_t seed)
    : disk(seed), write_bytes_per_second_(disk_mb_s > 0 ? disk_mb_s * 1e6 : kCacheBytesPerSecond) {}

void DiskStorage::set_time(Time now) {
  if (now <= now_) return;
  disk.advance_clock(now - now_);
  now_ = now;
}

std::optional<crypto::Secret> DiskStorage::boot(Time now, const crypto::Secret& fresh_identity) {
  set_time(now);
  config.fresh_identity = fresh_identity;
  auto opened = store::Store::open(disk, config, *this);
  if (!opened || crashed()) {
    halt(false);
    return std::nullopt;
  }
  store_ = std::move(*opened);
  lanes_.fill({.due = now});
  return store_->identity();
}

void DiskStorage::halt(bool power_cut) {
  if (power_cut) disk.cut_power();
  disk.kill();
  store_.reset();
  disk.restart();
  lanes_ = {};
  planned_ = false;
  notices_.clear();
}

void DiskStorage::close(Time now) {
  set_time(now);
  if (store_ && !crashed()) store_->flush(now, store::Pruning::leave);
  for (LaneTimes& lane : lanes_) lane.free = kNever;
}

void DiskStorage::submit(Time now, store::Request request) {
  set_time(now);
  store_->submit(std::move(request));
}

Time DiskStorage::next() const {
  Time next = notices_.empty() ? kNever : now_;
  for (const LaneTimes& lane : lanes_) next = std::min(next, lane.next());
  return next;
}

void DiskStorage::step(Time now, std::vector<store::Notice>& notices) {
  set_time(now);
  for (const store::Lane lane : store::kLanes) {
    LaneTimes& timing = times(lane);
    if (timing.next() > now) continue;
    const MemoryDisk::Counts before = disk.counts();
    timing.due = kNever;
    const Time again = store_->step(lane, now);
    const MemoryDisk::Counts after = disk.counts();
    timing.due = std::min(timing.due, again);
    timing.free =
        now + kStepTime + kChangeTime * static_cast<int>(after.changes - before.changes) +
        sync_time * static_cast<int>(after.syncs - before.syncs) +
        from_seconds((after.bytes_read - before.bytes_read) / kCacheBytesPerSecond +
                     (after.bytes_read_back - before.bytes_read_back) * (planned_ ? read_back_s_per_byte : 0) +
                     (after.bytes_written - before.bytes_written) / write_bytes_per_second_);
  }
  std::ranges::move(notices_, std::back_inserter(notices));
  notices_.clear();
}

void DiskStorage::notify(store::Notice notice) {
  if (crashed()) return;
  planned_ = planned_ || std::holds_alternative<store::Planned>(notice);
  if (inspect) inspect(now_, notice);
  notices_.push_back(std::move(notice));
}

void DiskStorage::rot(Random& random) {
  for (const std::string& path : disk.files()) {
    const std::uint64_t size = disk.outside().stat(path)->size;
    for (int i = 0; i < kRottenBytes && size > 0; ++i) disk.flip(path, random.below(size));
  }
}

}  // namespace kestrel::sim
