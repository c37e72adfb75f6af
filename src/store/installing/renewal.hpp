// A sync that has failed may have dropped its folder's new names for good, though the next one succeeds. A start cannot
// know how the last sync went, so it gives those names again that no saved ledger vouches for.
#pragma once

#include "store/records/ledger.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// If a switch has left the note `way_back`, durably gives that link the name `path` unless it is taken, and ends the
// note.
Status restore_link(disk::FileSystem& disk, const std::string& way_back, const std::string& path);
// Does so for every bundle, before any job can switch one. That needs no record, and vouches for no file.
void restore_links(disk::FileSystem& disk, const std::string& out);

// Repeats the last step of a switch whose end the ledger, as it was saved, does not record. Until that
// has worked, the switch must not count as made.
Status renew_switch(const Context& context, const Ledger& saved);

}  // namespace kestrel::store
