// A bundle's door is the one folder that all its trees lie behind. Its owner closes that, and the peer never opens it.
// It is made open to all, as are `_versions` and the homes, since each tree has what the output folder passes on.
#pragma once

#include "store/shared/context.hpp"
#include "store/shared/earlier.hpp"

namespace kestrel::store {

// What the watch over a tree has seen.
struct Saves {
  std::set<std::uint32_t> entries;  // that have surely become other files
  // Whether an entry has done so after the last look.
  std::function<bool(std::uint32_t entry, const disk::Stat&)> is_unseen;
};

// An empty door or `_versions` may be the work of a process whose sync then failed, and only making it again can make
// it durable. This removes such a folder, unless somebody has closed it.
void remove_if_unused(disk::FileSystem& disk, const std::string& folder);
// Durably, unless it is there. It also takes over what an earlier release recorded of the bundle's access.
Status make_door(const Context& context, const std::string& bundle_name);
// Makes a home's folder. Fails with `exists` if that is there. The caller syncs.
Status make_behind_door(const Context& context, const std::string& folder, bool is_private);
// Comes before `tree`, which OUT/NAME shows, is replaced or withdrawn. Durably shuts out whoever has been shut out of
// it. A tree in a former output folder brings its own door along. This examines every file, and takes no room.
Status close_door_to_match(const Context& context, const std::string& bundle_name, const Earlier& tree);
// Comes whenever the names or modes in a shown tree may have changed. Notes what is closed there, so that the door is
// closed to match even if that entry has been removed or saved over by then. Programs often save a file closed, so
// one that the watch has seen saved over closes no more than the file that it replaced, until it gets another mode.
void note_closings(const Context& context, const std::string& bundle_name, const Earlier& tree, const Saves& saves);

}  // namespace kestrel::store
