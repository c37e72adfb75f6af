// Which segments of a copy are known to be right on the disk, without reading them again.
//
// A segment is proven by reading it from the medium after observing each of its files. It stays proven for as long as
// every later observation of those files is the same: same inode, size and times.
//
// Two writes within one tick of the file system's clock leave the same times. So a read proves nothing until a tick has
// passed since the file was first seen as it is, unless it bears the store's own stamp, which lies in the past.
//
// A write dates its file when it begins, and a read may overtake it. So a file that another program has dated is read
// again unless it has been seen without a writer first.
//
// Where a program has a file mapped, only the cache may be able to answer. That keeps up a proof, but cannot begin one.
#pragma once

#include <map>

#include "core/base/bitmap.hpp"
#include "core/base/time.hpp"
#include "store/inspect/dates.hpp"
#include "store/inspect/read_back.hpp"

namespace kestrel::inspect {

// Linux dates files by a clock that ticks at least every 10 ms.
constexpr Duration kTick = 20ms;

// FAT32 and ext3 keep whole seconds, or every other one. That leaves a program time enough to write a file and put the
// store's stamp back unseen, so there the stamp proves nothing.
inline bool coarsely_dated(const disk::Stat& stat) { return stat.changed_ns % 1'000'000'000 == 0; }

// File::hides_mapped_writes, of the copy's first bytes. Nothing if it has none that can be opened.
std::optional<bool> hides_mapped_writes(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree);
// Whether every write to a file of this copy moves times that last. Only then can a proof be handed to somebody who has
// not watched the files meanwhile.
bool times_show_writes(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree);

// Stands for a file's place in its tree, inode, size and times, and those of several files add up. It leaves out the
// device, whose number may differ after a start of the machine. Never 0.
std::uint64_t mark_of(std::uint32_t entry, const disk::Stat& stat);
// By segment that the medium has given: the sum of its files' marks.
using SegmentMarks = std::map<std::uint32_t, std::uint64_t>;

class Proof {
 public:
  // At first nothing is proven, and everything is suspect.
  explicit Proof(const bundle::Index& index);
  // Files with this time of modification have not been written since the store dated them.
  void set_stamp(std::int64_t stamp_ns) { stamp_ns_ = stamp_ns; }
  // The last process had proven the copy, when no file had a later time of change than this. 0 if that is not known.
  // An update that is under way may since have linked files that bear one of these `stamps`.
  void carry_on_from(std::int64_t proven_ns, Stamps stamps = {});

  // Before the first observation. These segments pass without a read if their files are first seen with those marks.
  void resume(const SegmentMarks& marks);
  [[nodiscard]] bool is_resumed(std::uint32_t segment) const { return resumed_.contains(segment); }
  [[nodiscard]] SegmentMarks segment_marks() const;
  // The sum of all files' marks as they were last seen.
  [[nodiscard]] std::uint64_t marks() const { return marks_; }

  // Never 0.
  static std::uint64_t digest(const disk::Stat& stat);

  // If the file is not as last seen, its segments become suspect. An empty Stat says that it is missing.
  void observe(std::uint32_t entry, const disk::Stat& stat);
  [[nodiscard]] bool has_seen(std::uint32_t entry) const { return seen_[entry].mark != 0; }
  [[nodiscard]] bool as_last_seen(std::uint32_t entry, const disk::Stat& stat) const;
  // It may have been written, although it looks the same.
  void suspect_file(std::uint32_t entry);
  // It is to be read again, though nothing speaks of a write.
  void suspect_segments(std::uint32_t entry);
  // A file that a program may have written since the whole copy was last proven. While there is one, the copy must not
  // count as complete. Gaining or losing a name, as in every update, makes a file no more than a suspect.
  [[nodiscard]] std::optional<std::uint32_t> written() const { return written_; }
  // Whether another program has dated the file, and it has not been seen without a writer since.
  [[nodiscard]] bool may_have_writer(std::uint32_t entry) const { return unsettled_.contains(entry); }
  // A program has it open for writing. Returns whether that program is also known to have written.
  bool note_writer(std::uint32_t entry) { return unsettled_[entry]; }
  // None has. Unless that was asked `before_reading`, all that was read of it meanwhile is read again.
  void note_no_writer(std::uint32_t entry, bool before_reading);
  // The store itself changed the file. Unless it was surely `alone` in that, the file's segments are no longer proven.
  void changed_by_store(std::uint32_t entry, const disk::Stat& stat, bool alone);
  // It has changed only the file's mode or names.
  void touched_by_store(std::uint32_t entry, const disk::Stat& before, const disk::Stat& after);

  // The time from which a read can prove a segment. Ask before each.
  Time steady_at(Time now);
  // Whether no observation since then has put that off again.
  [[nodiscard]] bool steady() const { return unsteady_for_ == Duration{}; }

  // No read need be tried for this long.
  void put_off(Duration pause) { unsteady_for_ = std::max(unsteady_for_, pause); }

  // The outcome of reading a segment.
  void settle(std::uint32_t segment, bool proven);
  void suspect(std::uint32_t segment);
  // Makes a suspect of a segment that nothing speaks against.
  void review(std::uint32_t segment);
  void settle(std::uint32_t segment, const SegmentCheck& check);

  // One read may cover several suspects. Those after the first stay suspects, and pass at their turn with no other.
  // These are the bounds of up to `runs` such reads, which follow each other from `first` on.
  [[nodiscard]] std::vector<std::uint32_t> runs_of_suspects(std::uint32_t first, std::size_t runs) const;
  void note_run(std::uint32_t first, const std::vector<SegmentCheck>& checks);
  [[nodiscard]] bool has_passed(std::uint32_t segment) const { return passed_.test(segment); }

  // Suspects should be read soon. Segments that are merely not proven need reading only before a Completed.
  // They take turns, so a file that keeps changing holds up no other.
  [[nodiscard]] std::optional<std::uint32_t> next_suspect();
  [[nodiscard]] bool has_suspects() const { return suspects_.count() > 0; }
  [[nodiscard]] const Bitmap& proven() const { return proven_; }
  // Segments that count as proven, though the medium has never given them as they are now, and the entries for which
  // the cache answered. No Completed may be sent while there are any.
  [[nodiscard]] const std::map<std::uint32_t, std::vector<std::uint32_t>>& cached() const { return cached_; }

 private:
  struct Seen {
    std::uint64_t mark = 0;            // 0 before the first observation
    std::uint32_t content_digest = 0;  // without the time of change
    std::uint32_t names = 0;
  };
  struct Resumed {
    std::uint64_t marks, seen = 0;  // the second of those of its files that have had their first look
  };

  void note_first_look(std::uint32_t entry);
  void note_written(std::uint32_t entry);
  void remember(std::uint32_t entry, const disk::Stat& stat);
  [[nodiscard]] bool may_be_written(std::uint32_t entry, const disk::Stat& stat) const;

  const bundle::Index& index_;
  std::vector<Seen> seen_;  // by entry
  std::uint64_t marks_ = 0;
  std::map<std::uint32_t, Resumed> resumed_;  // by segment
  std::optional<std::uint32_t> written_;
  std::map<std::uint32_t, bool> unsettled_;  // by entry that may have a writer: whether its date was seen to move
  std::int64_t earlier_proven_ns_ = 0;
  Stamps earlier_stamps_;
  Bitmap proven_, suspects_, passed_;
  Bitmap from_medium_;  // segments that it has given since their files last changed
  std::map<std::uint32_t, std::vector<std::uint32_t>> cached_;
  bool last_run_passed_ = true;  // while not, reading ahead would mostly be reading twice
  std::uint32_t turn_ = 0;
  std::optional<std::int64_t> stamp_ns_;
  Duration unsteady_for_{};
  Time steady_at_ = kLongAgo;
};

// The proofs of one bundle's trees, which share files. When the store gives a file a name or takes one away, it tells
// them all, or each would take the new time of change for a reason to read the file again.
class Proofs {
 public:
  // Counts among them for as long as it lasts.
  class Member {
   public:
    Member(Proofs& all, const bundle::Tree& tree, Proof& proof);
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { std::erase(all_.members_, this); }

   private:
    friend class Proofs;
    Proofs& all_;
    const bundle::Tree& tree_;
    Proof& proof_;
  };

  void note_touch(std::string_view relative, const disk::Stat& before, const disk::Stat& after);

 private:
  std::vector<Member*> members_;
};

}  // namespace kestrel::inspect
