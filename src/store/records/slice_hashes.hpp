// The record of bundle::Index::slice_hashes in a version's folder. Its loss costs only some needless files in _aside,
// so the disk's failures are ignored. See docs/internals/formats/state.md.
#pragma once

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// Its path in the state folder.
std::string slice_record(const std::string& state, const bundle::VersionId& version);
// Adds a record's body to `known`, unless it does not fit the index.
void parse_slice_hashes(ByteView body, const bundle::Index& index, bundle::SliceHashes& known);
// What can be read of it.
bundle::SliceHashes read_slice_hashes(disk::FileSystem& disk, const std::string& path, const bundle::VersionId& version,
                                      const bundle::Index& index);
// Replaces it, and returns whether that is durable.
bool save_slice_hashes(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                       const bundle::SliceHashes& hashes);

// Adds the segments that pass to the record, unless it has them.
class SliceRecorder {
 public:
  SliceRecorder(disk::FileSystem& disk, std::string path, const bundle::VersionId& version, const bundle::Index& index);

  // `plain` has passed the segment's signed hash.
  void note(std::uint32_t segment, ByteView plain);
  // Does nothing until the last segment has passed, or many have.
  void save();
  void flush();

 private:
  disk::FileSystem& disk_;
  std::string path_;
  bundle::VersionId version_;
  const bundle::Index& index_;
  Bitmap wanted_;  // segments that span several files, and have not been noted
  Bytes unsaved_;  // records
};

}  // namespace kestrel::records
