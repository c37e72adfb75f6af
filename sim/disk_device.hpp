// What a MemoryDisk and its open files share: the image, the power switch, the faults and path lookup.
#pragma once

#include <mutex>
#include <set>

#include "sim/memory_disk.hpp"

namespace kestrel::sim {

// Hold `mutex` for all of it.
class Device {
 public:
  using Number = DiskImage::Number;
  enum class Call { look, read, change, sync };
  enum class Links { follow, keep_last, refuse };
  struct Found {
    DiskImage::Place place;
    Number inode = DiskImage::kNowhere;  // if nothing has that name
  };

  // One open file.
  struct Handle {
    bool writable;
    bool faulty;  // it is of the program under test
    bool alive = true, locked = false;
    enum class Lease { none, against_writers, against_all } lease = Lease::none;
    bool challenged = false;  // another open has met that lease

    [[nodiscard]] bool keeps_waiting(const Handle& other) const {
      return lease == Lease::against_all || (lease == Lease::against_writers && other.writable);
    }
  };

  explicit Device(std::uint64_t seed) : random(seed) {}

  // Takes `mutex`, which must not be held yet. A call by the program under test is `faulty`.
  std::unique_lock<std::mutex> begin_call(bool faulty, const std::string& path);
  // Counts a call by the program under test, and says whether it fails.
  Status admit(Call call, const std::string& path);
  void stop();
  // Stops the other programs too.
  void stop_machine();
  void cut_power(std::optional<double> keep);
  // The share of unsynced data that survives a mishap: often none or all, since those are the edge cases.
  double draw_share();
  [[nodiscard]] std::int64_t now_ns() const;
  [[nodiscard]] std::uint64_t free_bytes() const;
  [[nodiscard]] std::uint64_t free_inodes() const;

  // Fails if a folder on the way is missing.
  Result<Found> locate(const std::string& path, Links links, Number from = DiskImage::kRoot, int depth = 0);
  // Fails if the last name is missing too.
  Result<Found> find(const std::string& path, Links links);
  Result<Number> find_folder(const std::string& path);
  Result<Number> create(const std::string& path, disk::Kind kind, std::uint32_t mode);
  Number mount_of(Number number);
  disk::Stat stat(Number number);

  std::mutex mutex;
  DiskImage image;
  MemoryDisk::Options options;
  MemoryDisk::Counts counts;
  Random random;
  Duration clock{};
  bool running = true;
  bool writeback_failed = false;  // since the last sync_all
  std::uint64_t power_cuts = 0;
  std::function<void(const std::string&)> before_call;
  std::optional<std::uint64_t> cut_at, kill_at;
  std::uint64_t failures_from = 0, failures_to = 0;
  Error::Kind failure_kind = Error::Kind::io;
  std::set<Number> mounts;
  std::set<Number> mapped;
  std::multimap<Number, std::shared_ptr<Handle>> handles;  // by inode
};

// `faulty` is false for other programs' files.
Result<std::unique_ptr<disk::File>> open_file(const std::shared_ptr<Device>& device, Device::Found found,
                                              const std::string& path, disk::Access access, bool faulty);
// The range's file must come from open_file.
Result<disk::ReadBack> read_medium(const disk::Range& range);

}  // namespace kestrel::sim
