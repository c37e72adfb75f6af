// The free space of the output folder, shared out among the versions that are being staged.
//
// A version is fetched only while it has a reservation for all that it still needs. So of two that do not both fit, one
// installs, and neither takes the last blocks from the peer's own records.
//
// That binds only the peer. If another program could take the room of two versions, each would stay half done in the
// other's way. So while one is unfinished, any other holds its room in a ballast file, which shrinks as it is written.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <utility>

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

  // Whether another bundle, or another program, needs the room more than a previous version does.
  [[nodiscard]] bool running_low() const;
  // Whether it is running low, or there has been a shortage since the last call. For one caller.
  bool is_short() {
    const std::uint64_t count = shortages_;
    return std::exchange(shortages_told_, count) != count || running_low();
  }

  // One version's share, which ends with this object. Its ballast stays for the bundle's next.
  class Reservation {
   public:
    Reservation(Room& room, const bundle::SignedHead& head);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Takes the place of what was reserved. If it does not fit, this reserves nothing, fails with `no_space`, and says
    // how much to free. A version that has not `begun` must leave room for the records, which then grow into it.
    Status renew(const Need& need, bool begun);
    // The same for what is left of the last need.
    Status renew();
    // That much of it is about to be written.
    void use(std::uint64_t disk_bytes);

   private:
    [[nodiscard]] Status check_fit(const Need& need, const Need& kept, const disk::Space& free) const;
    // Does what the disk allows.
    void set_ballast(std::uint64_t bytes);

    Room& room_;
    const bundle::SignedHead& head_;
    std::string ballast_path_;
    std::uint64_t ballast_bytes_ = 0;
    Need need_;
  };

 private:
  struct Share {
    Need reserved;  // nothing while it does not fit
    std::uint64_t ballast_bytes = 0;
  };

  [[nodiscard]] bool holds_records() const;

  disk::FileSystem& disk_;
  const Config& config_;
  std::atomic<std::uint64_t> shortages_ = 0;
  std::uint64_t shortages_told_ = 0;
  std::mutex mutex_;
  std::map<const Reservation*, Share> shares_;  // of the versions that have begun or may, and need more
};

}  // namespace kestrel::store
