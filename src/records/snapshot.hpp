// The bytes that `publish` signed, laid end to end beside the version's records. What has since been edited in the
// published files is served from there. It may be missing or damaged, so each segment that is read must pass its hash.
#pragma once

#include "bundle/head.hpp"
#include "bundle/reuse.hpp"

namespace kestrel::records {

std::string snapshot_path(const std::string& state, const bundle::VersionId& version);
// Its path. Empty unless it is there at its full length.
std::string find_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head);
// What to copy a published version from: its snapshot, or else `origin`.
bundle::LocalCopy as_published(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                               bundle::LocalCopy origin);
// Those of all versions of a bundle, and any whose version has no record, but for `kept`.
void drop_snapshots(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name,
                    std::span<const bundle::SignedHead> kept = {});

constexpr std::string_view kDraftSuffix = ".snapshot";
// Where `publish` writes one before its version has a folder. It holds the file's lock meanwhile.
std::string draft_path(const std::string& publisher_folder, const std::string& bundle_name);
// Removes it, if that `publish` has been killed.
void drop_idle_draft(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::records
