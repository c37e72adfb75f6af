// Decides when the --on-complete command runs, and whether a run counts. Events and the time go in; actions and a
// deadline come out. It is driven from one thread, which may wait for the state folder.
#pragma once

#include <list>

#include "app/hooks/hold.hpp"
#include "app/hooks/records.hpp"
#include "app/node/events.hpp"
#include "bundle/audience.hpp"

namespace kestrel::hooks {

// Makes durable what one run has written to this machine's disks.
class Sync {
 public:
  virtual ~Sync() = default;
  // Under this name a later peer can take it over.
  virtual void begin(const std::string& run) = 0;
  // Fails with `busy` until it has ended, and otherwise if a disk has lost a write.
  [[nodiscard]] virtual Status result() const = 0;
};

// A Runner's outputs. They must not call back into it, and it awaits one answer at a time.
class Ports {
 public:
  virtual ~Ports() = default;

  // Follows `path` to the version's own tree, and reads every byte of that, unless its files still have the `marks`
  // of store::Completed. Answered by on_proven.
  virtual void prove(const bundle::SignedHead& head, const std::string& path, std::optional<std::uint64_t> marks) = 0;
  // Makes the command's process, which does nothing until `let_go` or `abandon`.
  virtual Result<Process> start(const bundle::SignedHead& head, const std::string& tree, std::uint32_t attempt) = 0;
  // Answered by on_exit.
  virtual void let_go() = 0;
  virtual void abandon() = 0;
  // Finds out whether the tree has been changed since it was proven. Answered by on_checked, with `busy` if
  // nothing shows, but something happened on the machine that may have concerned it.
  virtual void check_unchanged() = 0;

  // Before a run. `resumes` says that an earlier peer has run the command since the machine started.
  virtual std::unique_ptr<Sync> watch_disks(const std::string& tree, bool resumes) = 0;
  // The sync that an earlier peer began after that run exited with 0, once. Null if there is none to believe.
  virtual std::unique_ptr<Sync> take_over_sync(const std::string& run) = 0;
  [[nodiscard]] virtual bool still_runs(const Attempts& attempts) const = 0;

  // For node::Node::set_hook.
  virtual void report(const bundle::SignedHead& head, census::Obstacle standing) = 0;
  // A run has failed, or has succeeded and is on record.
  virtual void announce(const bundle::SignedHead& head, int code) = 0;
  virtual void warn(const std::string& message) = 0;
};

// A run counts if it began on a tree whose every byte was right, exited with 0 without any of those files having been
// changed or in doubt, and has its own writes on the disk. Any other is repeated, after a pause or at the next start. A
// command that takes the machine down looks just like one that a power cut ends, so after a few such runs in a row it
// is left failed. A version that is withdrawn, found untrusted or replaced after a long wait is skipped.
class Runner {
 public:
  static constexpr Duration kFirstPause = 2s, kPauseMax = 15min;
  static constexpr Duration kOutlivedAfter = 10min;  // `shutdown -r` waits a minute
  static constexpr Duration kSyncHoldsTurn = 1s, kSyncHoldsStop = 30s;
  static constexpr std::uint32_t kStopsMax = 3;

  // `process` is a random number that tells this peer's runs from those of earlier ones.
  Runner(std::string command, std::uint64_t process, Records records, Hold& hold, Ports& ports);

  void on_complete(Time now, const node::CompleteEvent& event);
  // The peer has found wrong or missing bytes in that version.
  void on_damage(const bundle::SignedHead& head);
  void on_status(const std::vector<node::BundleStatus>& bundles);
  // The peer has started again, and tells of no other bundles from now on.
  void on_choice(const bundle::Choice& choice);
  void on_proven(Time now, const Result<std::string>& tree);
  // With 128 plus a signal's number if one ended it.
  void on_exit(Time now, int code);
  void on_checked(Time now, const Status& unchanged);
  // Both start no more repeats. A stop comes from outside, so the command may have caused it. The peer's own finish
  // cannot be its doing.
  void stop() { stopping_ = was_stopped_ = true; }
  void finish() { stopping_ = true; }
  // Call after each batch of inputs, and at the time that it last returned.
  Time poll(Time now);

  // Right after a poll: whether a stop has waited for the command that ran, for the versions that had not had their
  // first turn, and a while for the disks.
  [[nodiscard]] bool has_stopped() const { return has_stopped_; }

 private:
  struct Job {
    bundle::SignedHead head;
    std::string path;
    std::optional<std::uint64_t> marks;  // from the store's reading, which serves one turn
    Time due = kNever;                   // never while it has its turn, is being synced, or needs no other
    bool had_turn = false;               // in this process
    bool flawed = false;                 // its last turn found the copy wrong, and ran nothing
    bool in_repair = false;              // the peer itself says that the copy is not whole
    bool disturbed = false;              // it has found damage, or lost the drive, since the command began
    bool succeeded = false;
    std::string home;         // of the copy, at its last turn
    Time failed_at = kNever;  // first, in this process
    Duration pause{};
    Attempts attempts;
  };
  struct Turn {
    std::shared_ptr<Job> job;
    std::unique_ptr<Sync> sync;
  };
  // Its command has exited with 0, and only the sync and the record are left.
  struct Success : Turn {
    Time since, look_at;
    bool synced = false, warned = false;
  };

  Time await_strays(Time now);
  Time give_turns(Time now);
  void take_up(Time now, Job& job);
  void begin_turn(Time now, const std::shared_ptr<Job>& job);
  [[nodiscard]] bool may_begin(const Job& job);
  Status launch(Job& job, const std::string& tree);
  Turn end_turn();
  void save_ending(Job& job, bool by_a_stop);
  void note_own_exit();
  // Returns whether that is the end of it.
  bool settle(Time now, Success& success);
  // A run that `may_be_sound` does not count either, but the first few are reported as a command that has yet to end.
  void fail(Time now, Job& job, std::string_view reason, bool may_be_sound = false);

  [[nodiscard]] std::shared_ptr<Job> job_of(const std::string& name) const;
  void report(const Job& job, census::Obstacle standing);
  void warn(const Job& job, std::string_view text);

  std::string command_;
  std::uint64_t process_;
  Records records_;
  Hold& hold_;
  Ports& ports_;
  std::vector<std::shared_ptr<Job>> jobs_;             // one for each name, in order of arrival
  std::map<std::string, node::CompleteEvent> trials_;  // for others, which have the standing of the job of their name
  std::vector<Attempts> strays_;                       // earlier peers' commands that have not ended
  Turn turn_;                                          // empty between turns
  std::list<Success> successes_;
  bool stopping_ = false, was_stopped_ = false, has_stopped_ = false;
  Time stop_by_ = kNever;  // whatever the disks do
};

}  // namespace kestrel::hooks
