// Decides how a publisher gets its copy back once the published files have been edited, moved or lost. It turns to
// the snapshot if there is one, and otherwise to the fleet. The published files themselves are never changed.
#pragma once

#include "store/account.hpp"

namespace kestrel::store {

class Rescue {
 public:
  Rescue(const Context& context, Account& account, const bundle::Index& index)
      : context_(context), account_(account), index_(index) {}

  // Makes the ledger speak of the snapshot, if the files are damaged and that has what they lack. Returns whether it
  // did.
  bool turn_to_snapshot();
  // Has the missing segments fetched, once they have been missing for a while. Returns when to come back.
  Time turn_to_fleet(Time now);

 private:
  const Context& context_;
  Account& account_;
  const bundle::Index& index_;
  bool snapshot_tried_ = false;
  std::optional<Time> fetch_at_;  // while segments are missing
};

}  // namespace kestrel::store
