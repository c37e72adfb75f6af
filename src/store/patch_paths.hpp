// Where patches, and the files that the next one is made from, lie in the state folder. See docs/formats/state.md.
#pragma once

#include "bundle/head.hpp"
#include "disk/files.hpp"

namespace kestrel::store::paths {

inline std::string short_id(const bundle::SignedHead& head) { return to_hex(ByteView(head.id()).first(8)); }

inline std::string patches(const std::string& state, const std::string& bundle) {
  return disk::join(disk::join(state, "patches"), bundle);
}
inline std::string patch(const std::string& state, const bundle::SignedHead& head) {
  return disk::join(patches(state, head->name), short_id(head));
}
inline std::string patch_data(const std::string& patch_folder) { return disk::join(patch_folder, "data"); }
// What the earlier patches of a chain make.
inline std::string patch_scratch(const std::string& state, const std::string& bundle) {
  return disk::join(patches(state, bundle), "scratch");
}

inline std::string snapshots(const std::string& state, const std::string& bundle) {
  return disk::join(disk::join(state, "publisher"), bundle + ".snapshots");
}
// A copy of a published version's files. It is whole if it exists, but is neither synced nor checked.
inline std::string snapshot(const std::string& state, const bundle::SignedHead& head) {
  return disk::join(snapshots(state, head->name), short_id(head));
}

}  // namespace kestrel::store::paths
