// A copy of a published version's bytes beside its records. If the files are edited in place, a slow peer can still
// finish that version from it. It is never synced: what is lost or damaged fails its hash, and is not served.
#pragma once

#include "bundle/index.hpp"
#include "disk/file_system.hpp"

namespace kestrel::store {

// Does nothing unless the disk has ample room.
void take_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                   const bundle::Tree& tree, const std::string& top);
void drop_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head);
// Its path. Empty unless it is there at its full length.
std::string find_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head);

}  // namespace kestrel::store
