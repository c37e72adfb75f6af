// The free space of the output folder, shared out among the versions that are being staged.
//
// A version is fetched only while it has a reservation for all that it still needs. So of two that do not both fit, one
// installs, and neither takes the last blocks from the peer's own records.
//
// Another program may still take the room. If versions that are half done then block each other, some give way.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>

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
    // For a version that has long been waiting for room, and whose files have `taken` this much. Returns whether they
    // should go, so that another such version can finish. Of all ways to let one finish, this one loses the least.
    bool must_give_way(const bundle::SignedHead& head, const Need& need, const Need& taken);

   private:
    Room& room_;
  };

 private:
  struct Stalled {
    const Reservation* reservation;
    Need need, taken;
  };

  [[nodiscard]] bool holds_records() const;
  // These three need the mutex.
  [[nodiscard]] Need reserved() const;
  void end_stall(const Reservation* reservation);
  // Those whose files must go for `winner` to fit. Nothing if all of them would not be enough.
  [[nodiscard]] std::optional<std::vector<const Stalled*>> in_the_way_of(const Stalled& winner,
                                                                         const disk::Space& free) const;

  disk::FileSystem& disk_;
  const Config& config_;
  std::atomic<std::uint64_t> shortages_ = 0;
  std::mutex mutex_;
  std::map<const Reservation*, Need> reserved_;
  std::map<std::string, Stalled> stalled_;  // by the bundle's name
};

}  // namespace kestrel::store
