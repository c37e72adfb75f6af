// The free space of the output folder, shared out among the versions that are being staged.
//
// A version is fetched only while it has a reservation for all that it still needs. So of two that do not both fit, one
// installs, and neither takes the last blocks from the peer's own records. A more urgent version may take what is
// reserved and not yet written.
//
// A reservation binds no other program, which could leave several versions half done, each in the way of the others.
// So while several are being staged, a ballast really takes the room for the rest of the one that needs least.
// It is given back only to versions that can finish in it, and one that has been refused writes nothing more.
//
// This alone decides what is deleted to make room, and it has nothing deleted unless a refused version then fits.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <set>

#include "core/disk/ballast.hpp"
#include "store/store.hpp"

namespace kestrel::store {

// What the rest of a version adds to the disk.
struct Need {
  std::uint64_t content_bytes = 0;
  std::uint64_t disk_bytes = 0;  // that content in whole blocks, and its names and folders
  std::uint64_t inodes = 0;
  std::uint64_t ballast_bytes = 0;  // of the disk's bytes, those that no other program must be able to take

  Need& operator+=(const Need& more);
  [[nodiscard]] bool is_nothing() const { return disk_bytes == 0 && inodes == 0; }
};

// What it frees to remove a file or a tree. `freed_by` gives the bytes for each file, or nothing if that one stays.
using FreedBy = std::function<std::optional<std::uint64_t>(const std::string& path, const disk::Stat& file)>;
Need freed_by_removing(disk::FileSystem& disk, const std::string& top, const FreedBy& freed_by);

// Thread-safe.
class Room {
 public:
  Room(disk::FileSystem& disk, const Config& config);

  // The free bytes that no version has reserved.
  Result<std::uint64_t> unreserved_bytes();
  // Whether a version waits for room.
  bool is_short();
  // Whether the state folder is on the same disk.
  [[nodiscard]] bool holds_records() const;

  // The priorities that they set count here as they do on the links.
  void set_records(trust::SharedRecords records);
  [[nodiscard]] std::uint32_t priority_of(const bundle::SignedHead& head) const;

  // Its index tells better what a version is expected to need. See Reservation::expect.
  void correct_expected(const VersionId& version, std::uint64_t disk_bytes);

  // What the spares would surely free for that bundle. The bytes that a refusal asks for allow for this.
  [[nodiscard]] Need counted_on(const std::string& bundle) const;
  // The disk has turned out to share blocks between files.
  void note_sharing() { shares_blocks_ = true; }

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
    // Whether `renew` would succeed. This changes nothing.
    bool would_fit(const bundle::SignedHead& head, const Need& need, bool begun);
    bool is_refused();
    // Whether it has been refused, and lacks no more than that and the spares.
    bool would_fit_with(Need freed);
    // Keeps the share of a version that is about to pause or be replaced, until its `heir` renews it.
    void take_over(const VersionId& version, const bundle::SignedHead& heir);
    // Keeps that much from versions that have not begun or are less urgent, until one that an earlier process began has
    // renewed its share.
    void expect(const bundle::SignedHead& head, std::uint64_t disk_bytes, std::uint32_t least_priority = 0);
    void release();
    // That much of it is about to be written. Fails with `no_space` if this version has been refused.
    Status use(std::uint64_t disk_bytes);
    // Writes a little of a ballast that must be written, and returns whether any is left.
    bool write_ballast();
    // Whether the shares no longer all fit, so that this one must be renewed before it is used.
    bool is_doubtful();

   private:
    Status take(const bundle::SignedHead& head, const Need& need, bool begun, bool for_records);

    Room& room_;
  };

  // Something that a bundle could delete. Its owner asks every few seconds whether it should.
  class Spare {
   public:
    // In the order in which they go. The last three are still of use, so they go only for their own bundle's sake.
    enum class Kind : std::uint8_t { unfinished, patches, previous, patches_in_use, unfinished_in_use, hidden };

    Spare(Room& room, std::string bundle) : room_(room), bundle_(std::move(bundle)) {}
    Spare(const Spare&) = delete;
    Spare& operator=(const Spare&) = delete;
    ~Spare() { withdraw(); }

    // `alike_bytes` of it are in other files too, and so stay if the disk shares blocks.
    void offer(Kind kind, const Need& freed, std::uint64_t alike_bytes = 0);
    void withdraw();
    // The bytes that a refused version still lacks, if this is to go for it.
    std::optional<std::uint64_t> called_for();

   private:
    Room& room_;
    std::string bundle_;
    bool is_offered_ = false;
  };

 private:
  struct Share {
    bundle::SignedHead head;
    Need need;
    std::uint32_t least_priority = 0;
    // A disk with no holes gives a write the gap before it too, which shows in `need` only at the next renewal. So once
    // it has written, it outlasts this many judgements by others.
    int grace = 0;
  };

  struct Claim {
    std::string bundle;
    Need wanted;       // to be free
    int refusals = 0;  // in a row, though the spares would do
  };
  struct Offer {
    const Spare* spare;
    std::string bundle;
    Spare::Kind kind;
    Need freed;
    std::uint64_t alike_bytes;
  };

  [[nodiscard]] std::uint32_t priority_of(const Share& share) const {
    return std::max(share.least_priority, priority_of(share.head));
  }

  // These need the mutex.
  [[nodiscard]] Need kept_from(const bundle::SignedHead& head, const Need& need, std::uint64_t free_bytes, bool begun,
                               bool for_records) const;
  // In the order in which they go.
  [[nodiscard]] std::vector<Offer> offers_to(const std::string& bundle) const;
  [[nodiscard]] Need offered_to(const std::string& bundle) const;
  Result<disk::Space> space_with_ballast();
  [[nodiscard]] Need reserved() const;
  bool is_overbooked();
  void refuse_all_over(std::uint64_t disk_bytes);
  void fit_ballast();

  disk::FileSystem& disk_;
  const Config& config_;
  std::mutex mutex_;
  std::map<const Reservation*, Share> reserved_, expected_;
  std::set<const Reservation*> refused_;
  std::map<const Reservation*, Claim> claims_;
  std::atomic<bool> shares_blocks_ = false;
  std::atomic<bool> held_records_ = false;  // at the last refusal
  mutable std::mutex offers_mutex_;         // never held over a call to the disk
  std::vector<Offer> offers_;
  trust::SharedRecords records_;  // under that mutex too
  disk::Ballast ballast_;
  std::atomic<bool> closed_ = false;
};

}  // namespace kestrel::store
