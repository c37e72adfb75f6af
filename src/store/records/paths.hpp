// Where everything lies in the state and output folders. See docs/internals/formats/state.md.
#pragma once

#include "bundle/head.hpp"
#include "core/disk/files.hpp"

namespace kestrel::records::paths {

constexpr char kLabelMark = '@';
constexpr std::string_view kVersionsFolder = "_versions";
constexpr std::string_view kCopySuffix = ".copy", kProbeSuffix = ".probe", kSpareSuffix = ".spare";  // of staged names
constexpr std::string_view kGivenMemoSuffix = ".given";
constexpr std::string_view kBootMemoSuffix = ".boot", kKeptMemoSuffix = ".kept", kJoinedMemoSuffix = ".joined";
constexpr std::string_view kHeadMemoSuffix = ".head";
constexpr std::string_view kSlicesMemoSuffix = ".slices";
constexpr std::string_view kDrainMemoSuffix = ".drain";
// A link, in a note about the arriving home, that is to have the name OUT/NAME if a crash has left that free.
constexpr std::string_view kWayBackMemoSuffix = ".back";
constexpr std::string_view kGoingMark = ".going.";

// Held by the peer, to keep out a second one.
inline std::string lock(const std::string& folder) { return disk::join(folder, "lock"); }
// Held by the peer too. Others try this one, so that asking never keeps a peer from starting.
inline std::string running(const std::string& state) { return disk::join(state, "running"); }
inline std::string identity(const std::string& state) { return disk::join(state, "identity"); }
inline std::string stuck(const std::string& state) { return disk::join(state, "stuck"); }
inline std::string drive(const std::string& state) { return disk::join(state, "drive"); }
inline std::string publisher(const std::string& state) { return disk::join(state, "publisher"); }
inline std::string versions(const std::string& state) { return disk::join(state, "versions"); }
inline std::string version(const std::string& state, const bundle::VersionId& id) {
  return disk::join(versions(state), to_hex(id));
}
inline std::string ledger(const std::string& version_folder) { return disk::join(version_folder, "ledger"); }
inline std::string pages(const std::string& version_folder) { return disk::join(version_folder, "pages"); }
inline std::string slices(const std::string& version_folder) { return disk::join(version_folder, "slices"); }
// An empty file, whose name says whose folder this is even when all that is written there has been destroyed.
inline std::string label(const std::string& version_folder, const bundle::Head& head) {
  return disk::join(version_folder, fmt::format("{}{}{}", head.name, kLabelMark, head.number));
}
inline std::string short_id(const bundle::SignedHead& head) { return to_hex(ByteView(head.id()).first(8)); }
inline std::string patches(const std::string& state, const std::string& bundle_name) {
  return disk::join(disk::join(state, "patches"), bundle_name);
}
inline std::string patch(const std::string& state, const bundle::SignedHead& head) {
  return disk::join(patches(state, head->name), short_id(head));
}
inline std::string patch_data(const std::string& patch_folder) { return disk::join(patch_folder, "data"); }
// What the earlier patches of a chain make.
inline std::string patch_scratch(const std::string& state, const std::string& bundle_name) {
  return disk::join(patches(state, bundle_name), "scratch");
}

// No bundle's name starts with '.' or '_', or has an '@'.
inline std::string workshop(const std::string& out) { return disk::join(out, ".kestrel"); }
inline std::string bad_blocks(const std::string& out) { return disk::join(workshop(out), "bad"); }
inline std::string ballast(const std::string& out) { return disk::join(workshop(out), "room"); }
inline std::string door(const std::string& out, const std::string& bundle_name) {
  return disk::join(disk::join(out, kVersionsFolder), bundle_name);
}
// How the paths of the notes about one bundle's homes begin.
inline std::string memos(const std::string& out, const std::string& bundle_name) {
  return disk::join(workshop(out), fmt::format("_home.{}{}", bundle_name, kLabelMark));
}
inline std::string aside(const std::string& out) { return disk::join(out, "_aside"); }
inline std::string installed(const std::string& out, const bundle::SignedHead& head) {
  return disk::join(out, head->name);
}
inline std::string staged(const std::string& out, const bundle::SignedHead& head) {
  return disk::join(workshop(out), head->name + "@" + short_id(head));
}

// Whether `path` is `folder` or lies beneath it. Both must be resolved.
inline bool within(const std::string& path, const std::string& folder) {
  return path == folder || path.starts_with(folder.ends_with('/') ? folder : folder + '/');
}
inline bool overlap(const std::string& one, const std::string& other) {
  return within(one, other) || within(other, one);
}

}  // namespace kestrel::records::paths
