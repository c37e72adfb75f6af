// The one writer of a version's ledger. Its changes are durable after the next save.
//
// It tells the Node how far the version has got, and never before that is durable.
#pragma once

#include <utility>

#include "store/records/bookmark.hpp"
#include "store/records/ledger.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

class Account {
 public:
  Account(const Context& context, SavedVersion& version);

  [[nodiscard]] SavedVersion& version() const { return version_; }
  [[nodiscard]] const Ledger& ledger() const { return version_.ledger(); }
  [[nodiscard]] const VersionId& id() const { return version_.head().id(); }

  void set_place(Place place, const std::string& path);
  void set_complete(bool complete) { ledger_.complete = complete; }
  void set_problem(const std::string& problem) { ledger_.problem = problem; }
  void set_modified(const std::string& modified) { ledger_.modified = modified; }
  void set_origin(const std::string& origin) { ledger_.origin = origin; }
  void set_waiting(bool waiting) { ledger_.waiting = waiting; }
  // The staged tree is to go to this home. Empty once that is durable, or is not to be.
  void set_arriving(const std::string& home);
  // It is there.
  void set_placed();
  // OUT/NAME leads to the tree in this home, or is that tree if the name is empty.
  void set_shown(const std::string& home);
  void set_home(const std::string& home) { ledger_.home = home; }
  // A withdrawal has taken it away from OUT/NAME.
  void set_evicted();
  // The same as records::learn_switch.
  Status learn_switch() { return records::learn_switch(context_.disk, context_.config.state, ledger_); }
  void set_repair(Repair repair) { ledger_.repair = repair; }
  void count_restored(std::uint32_t entry) { ++ledger_.restored[entry]; }
  void set_held(const Bitmap& held, std::uint64_t held_bytes, std::uint64_t packet_bytes);
  // Takes discarded packets off the total.
  void forget_packets(std::uint64_t bytes);
  // The version is to be staged from nothing.
  void start_afresh(const std::string& reason);
  // It is to be staged from its published files, which go on counting.
  void start_copy();
  // It is to be staged in another output folder, from the files that it has at `top`, which go on counting.
  void start_move(const std::string& top);
  void borrow_from(const Ledger& other) { ledger_.borrow_from(other); }
  // Nothing is left to be copied on this machine, so from now on only what it holds counts.
  void end_copy();
  void set_stamp(std::int64_t stamp_ns);
  // A file of this version keeps this date from an earlier one.
  void inherit_stamp(std::int64_t stamp_ns);
  // Returns whether that is news.
  bool note_proven(std::int64_t changed_ns) { return std::exchange(ledger_.proven_ns, changed_ns) != changed_ns; }
  // Makes the index's pages durable, unless they are.
  Status save_index(const bundle::Index& index);

  // These bytes are gone. The next save announces that, with the first reason given.
  void discard(std::uint64_t bytes, const std::string& reason);
  // Discards a segment if the ledger counts it. The ledger changes at once, since a failure may have it saved.
  void lose(std::uint32_t segment, std::uint64_t bytes, const std::string& reason);
  // Saves the ledger, then reports its totals. A total that falls is announced first, whatever the cause.
  Status save();
  // Reports the last totals again.
  void repeat();
  // Leaves word for `status` of why the version is stuck, even on a full disk. Empty if it no longer is.
  void record_problem(const std::string& problem);

 private:
  const Context& context_;
  SavedVersion& version_;
  Ledger& ledger_;
  std::uint64_t saved_bytes_, decoded_bytes_;                            // they may not go below these unannounced
  std::uint64_t borrowed_saved_bytes_ = 0, borrowed_decoded_bytes_ = 0;  // as last saved
  Discarded discarded_{};
  bool was_complete_ = ledger_.complete;  // at the last save
};

// A version whose index is here, and whose files are somewhere on this machine or on their way.
class Holding {
 public:
  virtual ~Holding() = default;

  // Does one short piece of background work, and returns when to come back.
  virtual Result<Time> step(Time now) = 0;
  // After a failure: fails for as long as its cause can be seen to last.
  virtual Status recover() = 0;
  // Saves all that is unsaved.
  virtual Status commit() = 0;
  // A read of this segment has failed.
  virtual void doubt(std::uint32_t segment) = 0;
  // Whether Completed has been sent, and still stands.
  [[nodiscard]] virtual bool completed() const = 0;
  // Of one that is completed: as Watcher::proves_sound.
  virtual bool proves_sound() { return true; }
  // Of one that is completed: has the next steps make a whole pass over its files. And whether that is still to end.
  virtual void look_again() {}
  [[nodiscard]] virtual bool is_looking() const { return false; }
  virtual void withdraw_completion() = 0;
  // What the next start may carry on from.
  virtual records::Bookmark bookmark() { return {}; }
};

// Whether the output folder that it names may have files of it, sound or not.
bool has_tree(const Ledger& ledger);

}  // namespace kestrel::store
