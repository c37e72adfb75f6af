// What one version holds: its files, and the segments of the byte stream that they form when laid end to end.
#pragma once

#include <map>
#include <optional>

#include "bundle/cuts.hpp"
#include "bundle/head.hpp"

namespace kestrel::bundle {

constexpr std::uint32_t kEntriesMax = 4'000'000;

struct Entry {
  enum class Kind : std::uint8_t { folder, file, link };
  Kind kind = Kind::folder;
  bool executable = false;   // files only
  std::uint32_t parent = 0;  // its folder's place in the list
  std::uint64_t offset = 0;  // in the stream: the sum of the sizes before it
  std::uint64_t size = 0;    // zero unless it is a file
  std::string_view name;     // one part of a path, in its tree's memory. Empty for the top entry
  bool operator==(const Entry&) const = default;
};

// The same before it is in a tree.
struct NewEntry {
  Entry::Kind kind = Entry::Kind::folder;
  bool executable = false;
  std::uint32_t parent = 0;
  std::uint64_t size = 0;
  std::string name;
  std::string target;  // links only
};

// The part of a stream range that lies in one file.
struct Slice {
  std::uint32_t entry;
  std::uint64_t file_offset;
  std::uint64_t range_offset;  // from the start of the range
  std::uint64_t size;          // never zero
  bool operator==(const Slice&) const = default;
};

// Chunks end where files do, so that a file has the same chunks whatever its neighbours are. Only two tiny files are
// not parted, since each chunk has a cost of its own.
Seams seams_between(const std::vector<Slice>& slices);

// Entries in depth-first order, with the names in each folder in byte order, so a folder comes before its contents.
// Entry 0 is the top, with the path "": a folder, or the one file that is the whole bundle.
class Tree {
 public:
  // Appends an entry and sets its offset. Refuses one that is out of order, repeats a name, has no folder for a
  // parent, could lead out of the bundle or passes a limit, so every Tree is safe to create on a disk.
  Status add(const NewEntry& entry);
  void reserve(std::size_t entries) { entries_.reserve(entries); }

  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  [[nodiscard]] std::uint64_t total_bytes() const;
  // Relative to the top. disk::join(top, path) names the entry on a disk.
  [[nodiscard]] std::string path(std::uint32_t entry) const;
  // Empty unless it is a link.
  [[nodiscard]] std::string target(std::uint32_t entry) const;
  [[nodiscard]] std::optional<std::uint32_t> find(std::string_view wanted) const;
  // In stream order. Requires offset + size <= total_bytes().
  [[nodiscard]] std::vector<Slice> slices(std::uint64_t offset, std::uint64_t size) const;
  bool operator==(const Tree& other) const { return entries_ == other.entries_ && targets_ == other.targets_; }

 private:
  // An entry on the way from the top to the last one added.
  struct Step {
    std::uint32_t entry;
    std::size_t path_bytes;
  };
  Status check_place(const NewEntry& entry, std::size_t depth) const;
  std::string_view keep(const std::string& name);
  void write_path(std::uint32_t entry, std::string& out) const;

  std::vector<Entry> entries_;
  std::vector<std::shared_ptr<std::vector<char>>> names_;  // blocks that never move, which copies of the tree share
  std::map<std::uint32_t, std::string> targets_;
  std::vector<Step> way_;
};

// A run of the stream. "Plain" bytes are those in the files. The blob is what the swarm carries: the same bytes or,
// if the segment is packed, their compressed form (see packing.hpp).
struct Segment {
  std::uint64_t offset = 0;  // in the stream
  BlobRef plain;
  BlobRef blob;
  BlobRef chunk_list;  // see chunk_list.hpp
  // If it spans several files, a short_check() for each. They suggest which file is the damaged one.
  std::vector<std::uint16_t> slice_checks;
  Seams seams;  // seams_between() its slices

  [[nodiscard]] bool packed() const { return blob.bytes != plain.bytes; }
  [[nodiscard]] std::uint64_t end() const { return offset + plain.bytes; }
  bool operator==(const Segment&) const = default;
};

// A run of the stream that is the same as an earlier one, but for small edits.
struct Duplicate {
  std::uint64_t offset = 0, size = 0;
  std::uint64_t source = 0;  // the offset of the earlier one

  [[nodiscard]] std::uint64_t end() const { return offset + size; }
  bool operator==(const Duplicate&) const = default;
};

// Tells bytes apart by accident only, and so proves nothing.
std::uint16_t short_check(ByteView bytes);

// By segment, for those that span several files: the hash of each slice.
using SliceHashes = std::map<std::uint32_t, std::vector<crypto::Hash>>;

using Pages = std::map<BlobRef, SharedBytes>;

// Made by IndexAssembler or build_version, and not changed after that.
struct Index {
  Tree tree;
  std::vector<Segment> segments;      // they tile the stream, and there are none if it is empty
  std::uint32_t segment_target = 0;   // the size in bytes that the segments were cut to
  std::uint32_t packer = 0;           // the release of zstd that packed them, or 0 if none is packed
  Pages pages;                        // the index as it travels
  std::vector<Duplicate> duplicates;  // in order, and apart
  // These do not travel. They were taken on this machine from bytes that had passed the signed hash, which says nothing
  // of one file once its neighbour is wrong or gone. Some or all may be unknown.
  SliceHashes slice_hashes;

  // All its segments have the same.
  [[nodiscard]] crypto::Hashing hashing() const {
    return segments.empty() ? crypto::Hashing::blake3 : segments.front().plain.by;
  }
  // The segment that holds a byte of the stream.
  [[nodiscard]] std::uint32_t segment_at(std::uint64_t offset) const;
  // The first segment that holds bytes of an entry, and one past the last. They are equal if it has no bytes.
  [[nodiscard]] std::pair<std::uint32_t, std::uint32_t> segments_of(std::uint32_t entry) const;
  [[nodiscard]] std::vector<Slice> slices(std::uint32_t segment) const;
  // What the swarm needs to know of each segment.
  [[nodiscard]] std::vector<BlobRef> blobs() const;
  // The same of their plain bytes, or null if none is packed.
  [[nodiscard]] std::shared_ptr<const std::vector<BlobRef>> plain_blobs() const;
};

}  // namespace kestrel::bundle
