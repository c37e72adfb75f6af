// A 64-bit hash of each file's part of the segments that span several files, taken when the segment passed.
//
// The signed hash says nothing about one file once its neighbour is wrong or gone, and the index's checks of slices are
// too short to delete a file on.
#pragma once

#include "bundle/index.hpp"
#include "disk/file_system.hpp"

namespace kestrel::store {

class SliceHashes {
 public:
  // One for each slice of a segment whose bytes are `plain`. None if it lies in one file.
  static std::vector<std::uint64_t> of(const bundle::Index& index, std::uint32_t segment, ByteView plain);

  // None is known.
  explicit SliceHashes(const bundle::Index& index) : index_(index) {}

  void set(std::uint32_t segment, std::span<const std::uint64_t> hashes);
  // False if the right one is not known.
  [[nodiscard]] bool has(std::uint32_t segment, std::uint32_t entry, std::uint64_t hash) const;

  // Adds what can be read of that version's record.
  void load(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version);
  void parse(ByteView body);
  // Durably, unless the record has them already.
  Status save(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) const;

 private:
  void set(std::size_t slot, std::uint64_t hash);

  const bundle::Index& index_;
  std::vector<std::uint64_t> hashes_;  // by entry plus segment, which rises with each slice. 0 if it is not known
};

}  // namespace kestrel::store
