// The bytes that `publish` signed, laid end to end beside the version's records. What has since been edited in the
// published files is served from there. It may be missing or damaged, so each segment that is read must pass its hash.
#pragma once

#include "bundle/head.hpp"
#include "bundle/reuse.hpp"

namespace kestrel::records {

// One that differs little from an earlier one has holes, and the earlier file beside it as its base.
struct Snapshot {
  struct Run {
    std::uint64_t offset, size;
    std::uint64_t source;  // in the base
  };
  std::shared_ptr<disk::File> file, base;
  std::vector<Run> runs;  // in order, and apart

  static Result<Snapshot> open(disk::FileSystem& disk, const std::string& path);
  static Result<std::vector<Run>> parse_runs(ByteView bytes);

  void add(const Run& next);
  Status save_runs(disk::FileSystem& disk, const std::string& path) const;
  // Where the base has that byte, if it does.
  [[nodiscard]] std::optional<std::uint64_t> source_of(std::uint64_t offset) const;
  // From any thread.
  Status read(std::uint64_t offset, ByteSpan out) const;
  // Bytes that have passed the segment's hash.
  [[nodiscard]] Result<SharedBytes> read_segment(const bundle::Segment& segment) const;
};

// These take the path of a snapshot.
std::string base_of(const std::string& path);
Status read_snapshot(disk::FileSystem& disk, const std::string& path, std::uint64_t offset, ByteSpan out);
Result<SharedBytes> read_snapshot(disk::FileSystem& disk, const std::string& path, const bundle::Segment& segment);
Status link_snapshot(disk::FileSystem& disk, const std::string& from, const std::string& to);
Status remove_snapshot(disk::FileSystem& disk, const std::string& path);
// Only the base and the runs.
Status remove_base(disk::FileSystem& disk, const std::string& path);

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
constexpr std::string_view kDraftBaseMark = "@base";  // after the bundle's name, for the draft's base
// Where `publish` writes one before its version has a folder. It holds the file's lock meanwhile.
std::string draft_path(const std::string& publisher_folder, const std::string& bundle_name);
// Removes it, if that `publish` has been killed.
void drop_idle_draft(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::records
