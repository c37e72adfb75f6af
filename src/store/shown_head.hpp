// The output folder keeps the signed head of the version that OUT/NAME leads to. So a peer whose state folder is lost
// or restored still knows that version, and does not put an earlier one in its place.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

// Does what the disk allows.
void note_shown_head(const Context& context, const Ledger& installed);
// If OUT/NAME is absent, it is the last one shown whose tree is still there.
// Nothing if it is not on record, or is another fleet's. It has yet to be weighed.
Result<std::optional<bundle::SignedHead>> read_shown_head(disk::FileSystem& disk, const Config& config,
                                                          const std::string& name);
// The same of all bundles.
Result<std::vector<bundle::SignedHead>> read_shown_heads(disk::FileSystem& disk, const Config& config);
// Whether a head on the drive counts, by the state folder's records: it is trusted and meant for this machine, which
// knows of no withdrawal and has had no later version.
bool counts_here(disk::FileSystem& disk, const Config& config, bundle::SignedHead head);

}  // namespace kestrel::store
