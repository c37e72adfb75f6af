// Takes over what the releases that moved trees have left in an output folder. See docs/internals/formats/state.md.
#pragma once

#include "store/homes/homes.hpp"
#include "store/records/ledger.hpp"

namespace kestrel::store {

// Gives a home to each tree in the workshop that has been OUT/NAME, or may have been, and takes away what those
// releases put beside databases. `ledgers` are all the bundle's, newest first. It can be cut short anywhere and called
// again, and is quick when there is nothing to do. Fails with `busy` while that would harm a program.
//
// The staged tree of a ledger that is `switching` and names no `arriving` home goes to an adoptive home of that very
// version. Afterwards, whatever has a staged name has never been shown.
Status upgrade_workshop(const Context& context, const std::string& bundle_name, std::span<const Ledger* const> ledgers);

}  // namespace kestrel::store
