// A head names only so many ancestors, and one that loses takes its own with it. So each machine keeps the marks that
// its newest head for all no longer has, and tells the fleet if somebody takes such a publication for ignored.
#pragma once

#include "bundle/repeats.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// Of publications that were knowingly replaced. `head` is the newest of their bundle.
Status note_old_ancestors(disk::FileSystem& disk, const std::string& state, const bundle::Head& head,
                          std::span<const bundle::Ancestry::Mark> marks);
// When a head follows one that was for all machines.
Status note_old_ancestors(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& later,
                          const bundle::SignedHead& earlier);

// Whether that is an open protest or question on behalf of one.
bool asks_for_old_ancestor(disk::FileSystem& disk, const std::string& state, const bundle::Head& newest,
                           const bundle::Repeat& repeat);

}  // namespace kestrel::records
