// Finds segments by their hashes, in whatever this machine still has of some versions.
#pragma once

#include "store/publish/changes.hpp"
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
  [[nodiscard]] Result<Bytes> read(const bundle::BlobRef& plain) const;

 private:
  struct Place {
    std::size_t source;
    std::uint64_t offset;
  };

  void add(ReadAt read_at, const bundle::Index& index);

  disk::FileSystem& disk_;
  std::string state_;
  std::vector<ReadAt> sources_;
  std::multimap<bundle::BlobRef, Place> places_;
};

}  // namespace kestrel::publish
