// Tells a version's own tree from a copy of an earlier one, where OUT/NAME is a real folder and so has no name that
// would. If the version only removed files, all of its hashes fit both.
#pragma once

#include "store/records/ledger.hpp"

namespace kestrel::records {

// Records some of the files that `head` lacks, of those that the version `before` it had, and the ones before that.
Status note_dropped(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                    const bundle::Tree& tree, const bundle::SignedHead& before, const bundle::Tree& tree_before);
// Whether the real tree at `path` has such a file that no program has made since, and none that this version wrote. If
// the version's home has gone, so that the whole tree is somebody's copy, any unsigned file counts.
bool has_dropped_file(disk::FileSystem& disk, const std::string& state, const std::string& path, const Ledger& ledger);

}  // namespace kestrel::records
