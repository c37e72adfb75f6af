// Finds out where the files of one bundle's versions are, before anything acts on their ledgers.
//
// A ledger has the path that its output folder had, and a folder may be moved, or its drive be mounted elsewhere. It is
// known by what it holds: if a version's files lie in the peer's output folder, and no longer at the ledger's path,
// they have moved.
#pragma once

#include "store/records/ledger.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// Takes ledgers as they were saved, and brings their paths and switches up to date. Call it again after a failure. With
// `skip`, a version whose switch cannot be examined is left out, or counts as staged if it lies in another folder. An
// output folder that is away is still a failure.
Status locate(const Context& context, std::vector<Ledger>& ledgers, records::Unreadable unreadable);

}  // namespace kestrel::store
