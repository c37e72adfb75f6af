// All the versions of one bundle on this disk: which is the keeper's target, and what becomes of the others.
#pragma once

#include "store/keeper.hpp"
#include "store/lender.hpp"
#include "store/quarantine.hpp"
#include "store/serving/sentry.hpp"

namespace kestrel::store {

class Succession {
 public:
  explicit Succession(const Context& context)
      : context_(context),
        history_(context, std::bind_front(&Succession::announce_loss, this)),
        keeper_(context, history_),
        lender_(context, history_),
        quarantine_(context, history_) {
    history_.check_not_behind = std::bind_front(&Succession::check_not_behind, this);
  }

  // Versions that have been found on the disk.
  void add(std::vector<Ledger> found);
  // Where the target's files are, as far as is known.
  [[nodiscard]] std::string path() const { return keeper_.path(); }
  // Null if there is no target, as when no version is trusted.
  [[nodiscard]] const Ledger* target() const { return keeper_.ledger(); }
  [[nodiscard]] bool is_target(const VersionId& version) const;
  // Of a version other than the target.
  [[nodiscard]] bool is_whole(const VersionId& version) const;
  // What the unfinished ones before it have decoded. Requires a target.
  [[nodiscard]] std::uint64_t unfinished_bytes() const;

  // Whether requests can be handled. The target's Opened goes first.
  [[nodiscard]] bool ready() const { return keeper_.ready(); }
  // False if the request needs the target, is about another version, and so has not been answered.
  bool handle(const Request& request);
  void doubt(const Server::Doubt& doubt);
  [[nodiscard]] bool is_blocked() const { return keeper_.is_blocked(); }

  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  // The same before an exit. Returns whether more is left.
  bool close_step(Time now, Pruning pruning);

 private:
  using Test = std::function<bool(const Ledger&)>;

  [[nodiscard]] bool is_retired(const bundle::SignedHead& head) const;
  void learn(const bundle::SignedHead& head);
  // Returns whether a weight may have changed.
  bool weigh_again();
  void take(const Trust& news);
  // Whether a head that lies on the drive counts on this machine.
  [[nodiscard]] bool heeds(const bundle::SignedHead& head) const;
  // Returns whether the drive has answered.
  bool learn_shown_head(const std::string& name);
  // Records the tree that OUT/NAME leads to as this version's, unless the records are ahead of the drive. Returns
  // whether it has, and there is then no target.
  bool learn_shown_tree(const bundle::SignedHead& head);
  void learn_staged_trees();
  void read_drive(Time now);
  Status check_not_behind();
  void tell_if_overtaken(const bundle::SignedHead& published) const;
  void serve_from(const ServeFrom& request);
  [[nodiscard]] std::vector<const Ledger*> ledgers() const;
  [[nodiscard]] const Ledger& newest() const;
  // An installed version is open to be chosen again only by `mending`.
  void choose(const Test& obtainable, const std::optional<VersionId>& mending = std::nullopt);
  // Whether the disk has room for that version in the target's place, but may have none once the target is installed.
  [[nodiscard]] bool would_crowd_out(const bundle::SignedHead& later) const;
  void keep_for_later(const bundle::SignedHead& head);
  void release_target();
  // Comes before the target changes. A download keeps its room over a restart, a correction and a pause for a repair.
  void keep_room(const Ledger& next);
  void keep_room_in_outage(Time now);
  // Brings the records of the other versions into line with the target.
  Status record_others();
  void announce_loss(const SavedVersion& version, std::uint64_t bytes, const std::string& reason);
  void lend_others();
  // Looks after the version that programs read while the target is not yet in its place.
  Time watch_installed(Time now);
  void end_refuted_finding();
  Time hide_untrusted(Time now);

  const Context& context_;
  History history_;
  Keeper keeper_;
  SavedVersion* in_keeping_ = nullptr;  // the keeper's
  Lender lender_;
  Quarantine quarantine_;
  trust::SharedRecords trust_;
  std::optional<bundle::SignedHead> shown_;  // one that OUT/NAME leads to, though no ledger says so
  Time read_drive_at_ = kLongAgo;
  bool knows_staged_trees_ = false;
  std::optional<VersionId> mended_;  // the target, if it was installed already when it was chosen
  std::optional<VersionId> paused_;  // the update that has made way for it, until another version is the target
  std::optional<Room::Reservation> paused_room_, outage_room_;
  std::uint64_t newest_saved_bytes_ = 0;  // so a start counts as a gain
  std::uint64_t gave_way_at_bytes_ = 0;   // the most that a target had saved when it did, since one was whole
  int fruitless_turns_ = 0;
  Time gained_at_ = kLongAgo;
  Room::Reservation resumed_room_{context_.room};
  std::optional<VersionId> questioned_;  // by another reader, which may have recorded that
  std::optional<Sentry> sentry_;
  std::optional<VersionId> watched_;  // it has no sentry if its index is lost
  bool unrecorded_ = false;           // the sentry's findings
  Time watched_at_ = kLongAgo, record_findings_at_ = kLongAgo;
  std::set<VersionId> pinned_;   // neighbours are fetching these
  std::set<VersionId> unsaved_;  // ledgers of the history
  Time record_at_ = kNever;
};

}  // namespace kestrel::store
