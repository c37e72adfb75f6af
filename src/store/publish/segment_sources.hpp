// Whatever a publisher still has of some versions.
#pragma once

#include "bundle/segment_index.hpp"
#include "store/records/ledger.hpp"

namespace kestrel::publish {

class SegmentSources {
 public:
  SegmentSources(disk::FileSystem& disk, std::string state) : disk_(disk), state_(std::move(state)) {}

  // They are tried in the order in which they were added. Each index must outlive this.
  // The version's snapshot, and the files that its ledger names.
  void add_recorded(const bundle::SignedHead& head, const bundle::Index& index);
  void add_files(const std::string& top, const bundle::Index& index);
  // One file that is laid out as a snapshot.
  void add_stream(const std::string& path, const bundle::Index& index);

  // Bytes that have passed that hash. Thread-safe.
  [[nodiscard]] Result<SharedBytes> read(const bundle::BlobRef& plain) const;

 private:
  disk::FileSystem& disk_;
  std::string state_;
  bundle::SegmentIndex segments_;
};

}  // namespace kestrel::publish
