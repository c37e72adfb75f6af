// Tells a tree that was begun as a staged one from any other under a staged name, whatever has become of its records.
// Release 0.1.0 marked no switch, so a crash could leave an installed tree there. See docs/internals/formats/state.md.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

// Durably. Requires that the staged name is free, or that the version's ledger vouches for what is there.
Status mark_staging(const Context& context, const bundle::SignedHead& head);

struct MarkedTree {
  std::string top;
  std::uint64_t number;  // of its version
};
// The trees of one bundle that have surely never been installed.
std::vector<MarkedTree> list_never_installed(const Context& context, const std::string& bundle_name);
// Those whose trees have gone. Nothing of this bundle may be being staged.
Status remove_idle_marks(const Context& context, const std::string& bundle_name);

}  // namespace kestrel::store
