// The real store on a MemoryDisk. A step and its notices happen in one instant, and then its lane rests for the time
// that its disk calls would have taken.
#pragma once

#include <functional>

#include "sim/engine/storage.hpp"
#include "sim/memory_disk.hpp"
#include "store/store.hpp"

namespace kestrel::sim {

class DiskStorage final : public Storage, private store::Outputs {
 public:
  // Zero is a fast disk.
  DiskStorage(double disk_mb_s, std::uint64_t seed);

  std::optional<crypto::Secret> boot(Time now, const crypto::Secret& fresh_identity) override;
  void halt(bool power_cut) override;
  [[nodiscard]] bool crashed() const override { return !disk.running(); }
  void submit(Time now, store::Request request) override;
  [[nodiscard]] Time next() const override;
  void step(Time now, std::vector<store::Notice>& notices) override;
  void remember() override { remembered_ = disk.snapshot(); }
  void roll_back() override { disk.restore(remembered_); }
  void wipe() override { disk.restore({}); }
  void rot(Random& random) override;

  // What the store does when its peer is told to stop. After that only its last notices come, until it is halted.
  void close(Time now);
  // Brings the files' clock up to the time.
  void set_time(Time now);

  MemoryDisk disk;
  store::Config config{.state = "/state", .out = "/out", .publisher = Content::publisher()};
  Duration sync_time = 5ms;
  double read_back_s_per_byte = 0;  // more, for what the medium gives once the records have been read
  // If set, sees each notice as the store gives it, with the disk as it is then.
  std::function<void(Time, const store::Notice&)> inspect;

 private:
  struct LaneTimes {
    Time due = kNever, free{};
    [[nodiscard]] Time next() const { return std::max(due, free); }
  };

  void notify(store::Notice notice) override;
  void wake(store::Lane lane) override { times(lane).due = now_; }
  LaneTimes& times(store::Lane lane) { return lanes_[static_cast<std::size_t>(lane)]; }

  double write_bytes_per_second_;
  DiskImage remembered_;
  std::unique_ptr<store::Store> store_;
  Time now_{};
  bool planned_ = false;  // by this store
  std::array<LaneTimes, store::kLanes.size()> lanes_;
  std::vector<store::Notice> notices_;
};

}  // namespace kestrel::sim
