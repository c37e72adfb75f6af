// A sync that has failed may have dropped its folder's new names for good, though the next one succeeds. A start cannot
// know how the last sync went, so it gives those names again that no saved ledger vouches for.
#pragma once

#include "store/records/ledger.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// Repeats the last step of a switch whose end the ledger, as it was saved, does not record. Until that
// has worked, the switch must not count as made.
Status renew_switch(const Context& context, const Ledger& saved);

}  // namespace kestrel::store
