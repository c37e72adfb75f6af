// Takes OUT/NAME away from a version whose key has been replaced, so that programs no longer find what may be a thief's
// files. It deletes nothing, since the version may be honest or hold a user's work. The tree stays in a home, and the
// version stays the installed one until another takes its place.
#pragma once

#include "store/installing/history.hpp"

namespace kestrel::store {

// Once a key has been replaced: takes the name from each installed tree whose head is on record nowhere, as when an
// earlier release installed it and the state folder was lost. A trusted version may reuse its files.
Status hide_headless_trees(const Shared& shared, Outputs& outputs);

class Quarantine {
 public:
  Quarantine(const Context& context, History& history) : context_(context), history_(history) {}

  // The versions or their weights may have changed.
  void review() { due_ = kLongAgo; }
  // Returns when to come back. An untrusted version is never the target, so all of them are in the history.
  Time step(Time now, const Ledger& newest, const trust::Records& trust);

 private:
  // In a former output folder, if `place` still shows that version.
  Status hide_elsewhere(const Ledger& ledger, const std::string& place);
  Status hide(SavedVersion& version, const Ledger& newest);

  const Context& context_;
  History& history_;
  Time due_ = kNever;
};

}  // namespace kestrel::store
