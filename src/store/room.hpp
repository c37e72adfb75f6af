// The free space of the output folder, shared out among the versions that are being staged.
//
// A version is fetched only while it has a reservation for all that it still needs. So of two that do not both fit, one
// installs, and neither takes the last blocks from the peer's own records.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "store/store.hpp"

namespace kestrel::store {

// What the rest of a version adds to the disk.
struct Need {
  std::uint64_t content_bytes = 0;
  std::uint64_t disk_bytes = 0;  // that content in whole blocks, and its names and folders
  std::uint64_t inodes = 0;

  Need& operator+=(const Need& more);
};

// Thread-safe.
class Room {
 public:
  Room(disk::FileSystem& disk, const Config& config) : disk_(disk), config_(config) {}

  // How often a version has not fitted. Every bundle then gives up its previous version.
  [[nodiscard]] std::uint64_t shortages() const { return shortages_; }

  // One version's share, which ends with this object.
  class Reservation {
   public:
    explicit Reservation(Room& room) : room_(room) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Takes the place of what was reserved. If it does not fit, this reserves nothing, fails with `no_space`, and says
    // how much to free. A version that has not `begun` must leave room for the records, which then grow into it.
    Status renew(const bundle::SignedHead& head, const Need& need, bool begun);
    // That much of it has been written.
    void use(std::uint64_t disk_bytes);

   private:
    Room& room_;
  };

 private:
  [[nodiscard]] bool holds_records() const;

  disk::FileSystem& disk_;
  const Config& config_;
  std::atomic<std::uint64_t> shortages_ = 0;
  std::mutex mutex_;
  std::map<const Reservation*, Need> reserved_;
};

}  // namespace kestrel::store
