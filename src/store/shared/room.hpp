// The free space of the output folder, shared out among the versions that are being staged.
//
// A version is fetched only while it has a reservation for all that it still needs. So of two that do not both fit, one
// installs, and neither takes the last blocks from the peer's own records.
//
// A reservation binds no other program, which could leave several versions half done, each in the way of the others.
// So while several are being staged, a ballast really takes the room for the rest of the one that needs least.
// It is given back only to versions that can finish in it, and one that has been refused writes nothing more.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "disk/ballast.hpp"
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
  Room(disk::FileSystem& disk, const Config& config);

  // How often a version has not fitted. Every bundle then gives up its previous version.
  [[nodiscard]] std::uint64_t shortages() const { return shortages_; }

  // The free bytes that no version has reserved.
  Result<std::uint64_t> unreserved_bytes();
  // Whether the state folder is on the same disk.
  [[nodiscard]] bool holds_records() const;

  // At the start: the last process's ballast may be all the room that there is for the records.
  void open();
  // The peer is ending. The ballast stays for its next start.
  void close() { closed_ = true; }

  // One version's share, which ends with this object.
  class Reservation {
   public:
    explicit Reservation(Room& room) : room_(room) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release(); }

    // Takes the place of what was reserved for that version. If it does not fit, this reserves nothing, fails with
    // `no_space`, and says how much to free. A version that has not `begun` must leave room for the records, which then
    // grow into it.
    Status renew(const bundle::SignedHead& head, const Need& need, bool begun);
    // Keeps the share of a version that is about to pause, until that renews it.
    void take_over(const VersionId& version);
    // Keeps that much from versions that have not begun, until one that an earlier process began has renewed its share.
    void expect(const VersionId& version, std::uint64_t disk_bytes);
    void release();
    // That much of it is about to be written. Fails with `no_space` if this version has been refused.
    Status use(std::uint64_t disk_bytes);
    // Whether the shares no longer all fit, so that this one must be renewed before it is used.
    bool is_doubtful();

   private:
    Status take(const bundle::SignedHead& head, const Need& need, bool begun, bool for_records);

    Room& room_;
  };

 private:
  struct Share {
    VersionId version;
    Need need;
  };

  // These five need the mutex.
  Result<disk::Space> space_with_ballast();
  [[nodiscard]] Need reserved() const;
  bool is_overbooked();
  void refuse_all_over(std::uint64_t disk_bytes);
  void fit_ballast();

  disk::FileSystem& disk_;
  const Config& config_;
  std::atomic<std::uint64_t> shortages_ = 0;
  std::mutex mutex_;
  std::map<const Reservation*, Share> reserved_, expected_;
  std::set<const Reservation*> refused_;
  disk::Ballast ballast_;
  std::atomic<bool> closed_ = false;
};

}  // namespace kestrel::store
