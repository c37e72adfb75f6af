// Takes a proven tree from the workshop to OUT/NAME, in two steps that the ledger follows. It is *placed* in a new
// home, and never written again. Then it is *shown*. A crash between the two leaves only the second to be done.
#pragma once

#include "store/installing/history.hpp"
#include "store/installing/switch.hpp"
#include "store/shared/account.hpp"

namespace kestrel::store {

class Installer {
 public:
  // `is_linked` tells the entries that the tree is known to share with an earlier one.
  Installer(const Context& context, Account& account, History& history, Location& location,
            std::function<bool(std::uint32_t)> is_linked);

  // Gives a home to the version's own tree, if an earlier release installed that and it can be done.
  void adopt();
  // Fails with `busy` while OUT/NAME must stay as it is, and so may show().
  Status approach();
  // Fails as that did, if the same file still holds OUT/NAME. This is quick.
  Status recheck() { return switch_.recheck(); }
  // Names the home in the ledger, which must be saved before place().
  Status foretell();
  // Updates the location and the ledger's place. After a failure both are still right.
  Status place();
  // Durably.
  Status show();
  // Whether the tree is placed, and has yet to be shown.
  [[nodiscard]] bool is_pending() const { return account_.ledger().is_pending(); }
  // Whether OUT/NAME has another version's tree.
  [[nodiscard]] bool shows_another() const;
  // A sync has failed, so a power cut may bring back any earlier state of the names.
  [[nodiscard]] bool is_unsynced() const { return unsynced_; }
  // Comes before a repair takes the staged name.
  Status clear_way() { return history_.settle(ledger_); }
  // While installed: removes a repair that was only begun.
  Status settle();

 private:
  Result<const Earlier*> shown();
  [[nodiscard]] std::optional<std::string> find_database() const;
  Status move_to(const std::string& top);
  Status sync_place();

  const Context& context_;
  Account& account_;
  const Ledger& ledger_;
  History& history_;
  Location& location_;
  std::function<bool(std::uint32_t)> is_linked_;
  Switch switch_;
  std::optional<Earlier> shown_;
  bool unsynced_ = false;
};

// A switch closes the door to match the tree that it replaces. If OUT/NAME has been renamed or saved over, that is not
// the last tree that had the name, for which this does the same. If no record tells which that was, the newest home
// does.
Status close_door_for_unlinked(const Context& context, History& history, const Ledger& newest);
// If the version's tree is gone, or OUT/NAME leads to a later copy, the ledger takes the home that OUT/NAME leads to
// for its copy. So a state folder that has been set back never brings an older tree back. A tree that may be of another
// version is never taken: the version is then built again.
Status follow_name(const Context& context, Account& account);

}  // namespace kestrel::store
