// The versions of one bundle other than its target: what they can give to that, and when they are removed. Here
// `newest` is the target. The history may have later versions too, which wait for their turn.
//
// Until the newest is complete, the installed version stays, and so do a few unfinished ones. After that a
// record stays only while a tree needs it. See judgement.hpp for the trees.
#pragma once

#include <set>

#include "bundle/reuse.hpp"
#include "store/installing/judgement.hpp"
#include "store/shared/other_versions.hpp"
#include "store/shared/staging_mark.hpp"

namespace kestrel::store {

class History final : public OtherVersions {
 public:
  // Called just before an unfinished version loses so many of its saved bytes.
  using OnLoss = std::function<void(const SavedVersion&, std::uint64_t bytes, const std::string& reason)>;

  History(const Context& context, OnLoss on_loss)
      : context_(context), on_loss_(std::move(on_loss)), judgement_(context, *this, context.config.out) {}

  void add(std::unique_ptr<SavedVersion> version);
  // Requires that it is here.
  std::unique_ptr<SavedVersion> take(const VersionId& id);
  [[nodiscard]] SavedVersion* find(const VersionId& id) const override;
  // Both are newest first.
  [[nodiscard]] const std::vector<std::unique_ptr<SavedVersion>>& versions() const override { return versions_; }
  [[nodiscard]] std::vector<VersionId> ids() const;
  // All local files that may have bytes of `newest`, the likeliest first.
  [[nodiscard]] std::vector<bundle::LocalCopy> copies(const Ledger& newest,
                                                      const std::vector<std::string>& seeds) const;

  // The record of what OUT/NAME held when `head` was installed, or holds now if it is not.
  [[nodiscard]] const Ledger* installed_before(const bundle::SignedHead& head) const;
  [[nodiscard]] bool withdrawn(const Ledger& ledger, const Ledger& newest) const override;
  [[nodiscard]] bool has_withdrawn(const Ledger& newest) const;
  // The record of the version that a home holds. Here and below it may be another publisher's, if the machine has moved
  // to a new fleet.
  const Ledger* record_of(const Home& home, const Ledger& newest);
  // Whether such a record has gone, but for its copy in the note of a swapped drive, or its tree's description.
  [[nodiscard]] bool is_only_noted(const Ledger& ledger) const;
  // The record of a real OUT/NAME that was on such a drive while its version was replaced or withdrawn.
  const Ledger* returned_at_name(const Ledger& newest);
  // The record that has OUT/NAME, in the present output folder.
  const Ledger* recorded_at_name(const Ledger& newest);
  // From now on no withdrawn version's record has that name. This lasts if the disk allows.
  void forget_name(const Ledger& newest);
  // The installed version is about to be staged in another output folder. Those that it has replaced must not then
  // pass for installed.
  Status forget_replaced(const Ledger& installed);
  // Where the bundle has been installed before the output folder was changed. Of withdrawn versions only.
  std::vector<std::string> former_places(const Ledger& newest);
  // Newest first, and then other publishers'.
  std::vector<const Ledger*> all_ledgers(const Ledger& newest);
  // `ledger` is that of the version which the tree holds, or null.
  [[nodiscard]] Earlier describe(const std::string& top, const Ledger* ledger) const;
  // What OUT/NAME shows, with which `newest` may share whole files. Those of older trees would bring their older dates.
  Earlier shown(const Ledger& newest);
  // The tree that it would show, if that version were trusted. See quarantine.hpp.
  [[nodiscard]] std::optional<Earlier> hidden(const Ledger& newest) const;
  // The tree that OUT/NAME showed before, if that is still here.
  std::optional<Earlier> previous(const Ledger& newest) const;
  // Where a version's files lie now, if it has any.
  [[nodiscard]] std::optional<std::string> top_of(const VersionId& id, const Ledger& newest) const;
  [[nodiscard]] std::shared_ptr<const bundle::Index> index_of(const Ledger& ledger) const override;
  // The trees and records of these versions stay, for as long as there is room.
  void keep(std::set<VersionId> ids);
  [[nodiscard]] bool is_kept(const VersionId& id) const { return kept_.contains(id); }

  // Comes before anything is staged, shown or removed: takes over what earlier releases and crashes have left.
  Status settle(const Ledger& newest);
  // The same before a removal, which must work on a full disk.
  Status settle_unless_full(const Ledger& newest);
  [[nodiscard]] std::vector<SavedVersion*> unfinished(const Ledger& newest) const override;
  void announce_loss(const SavedVersion& version, std::uint64_t bytes, const std::string& reason) const override {
    if (bytes > 0) on_loss_(version, bytes, reason);
  }
  Status drop_unfinished(const Ledger& newest, bool taken) override;

  // Removes the records of the earlier versions that have saved nothing. Requires that `newest` is on record, or in the
  // stuck list. Returns whether any has gone.
  bool drop_empty(const Ledger& newest);

  // Prunes a little of what installs have replaced, and returns when to come back. `index` is the newest version's.
  // Records go only if it is `complete`, and its ledger must then be durable.
  Result<Time> prune_step(Time now, const Ledger& newest, const std::shared_ptr<const bundle::Index>& index,
                          bool complete);
  // Prunes every replaced tree at once, and the previous version if the room calls for that, or if `at_any_cost`.
  // Returns whether that has freed anything.
  bool make_room(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index, bool at_any_cost);
  void set_heir(Retention::Heir heir) { heir_ = std::move(heir); }
  // The output folder has changed, so prune_step must start afresh.
  void restart_pruning();

 private:
  struct Noted {
    Ledger ledger;
    std::string state;  // that has its index. Empty if that lies beside its tree
  };

  const Ledger* noted_record_of(const Home& home, const Ledger& newest);
  const Ledger* find_noted(const Ledger& newest,
                           const std::function<bool(const Ledger&, const std::string& state)>& fits);
  // `newest` if that forbids this version, or else the oldest that does.
  [[nodiscard]] const Ledger* forbidder_of(const Ledger& ledger, const Ledger& newest) const;
  std::vector<std::unique_ptr<SavedVersion>>& foreign(const Ledger& newest);
  // OUT/NAME in each other output folder that may have files of it. Its record stays for as long as there is one.
  [[nodiscard]] std::set<std::string> places_elsewhere(const Ledger& ledger) const;
  // Whether it has a staged tree, which may go for the sake of `newest`.
  [[nodiscard]] bool is_staged(const Ledger& ledger, const Ledger& newest) const;
  // Staged trees whose versions have no record.
  [[nodiscard]] std::vector<MarkedTree> orphans(const Ledger& newest) const;
  Retention& retention(const Ledger& newest);
  // Fails with `busy` while a command may be reading the files that `rollback` made for that version.
  [[nodiscard]] Status check_unread(const Ledger& ledger) const;
  Status strip_withdrawn(const Ledger& newest);
  Status sweep(const Ledger& newest);
  Status sweep_workshop(const Ledger& newest, std::span<const Home> homes);
  Status drop(std::size_t at);

  const Context& context_;
  mutable std::map<VersionId, std::weak_ptr<const bundle::Index>> indexes_;  // so that none is in memory twice
  OnLoss on_loss_;
  Retention::Heir heir_;
  std::vector<std::unique_ptr<SavedVersion>> versions_;  // newest first
  std::set<VersionId> kept_;
  std::optional<std::vector<std::unique_ptr<SavedVersion>>> foreign_;  // read when first needed
  std::map<VersionId, Noted> noted_;                                   // likewise
  Judgement judgement_;
  std::optional<Retention> retention_;
  bool settled_ = false, swept_ = false, stripped_ = false;
  Time now_ = kLongAgo;
};

}  // namespace kestrel::store
