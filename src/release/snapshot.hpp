// The publisher's copy of a version's files. Operators edit the published folder in place, and the next patch is made
// from the bytes that were there before.
#pragma once

#include "bundle/index.hpp"
#include "bundle/work.hpp"
#include "disk/file_system.hpp"

namespace kestrel::release {

struct SnapshotRequest {
  std::string state;
  const bundle::SignedHead& head;
  const bundle::Tree& tree;
  std::string top;  // of the files
  // An earlier snapshot, if there is one. Its files are linked, but for those with these sorted paths.
  std::string earlier;
  std::vector<std::string> changed;
  bundle::ParallelFor parallel;
  bundle::OnProgress progress;
};

// Makes store::paths::snapshot, with reflinks where the file system has them. The earlier one stays if there is room,
// and all others go. Fails with `no_space`, and leaves none, if copies would leave the disk nearly full.
Status keep_snapshot(disk::FileSystem& disk, const SnapshotRequest& request);

// Fails with `no_space` unless the state folder's disk has that much, and room for its peer's own needs besides.
Status check_room(disk::FileSystem& disk, const std::string& state, std::uint64_t bytes);

}  // namespace kestrel::release
