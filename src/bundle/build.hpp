// Makes a version out of a file or folder.
#pragma once

#include "bundle/scan.hpp"

namespace kestrel::bundle {

constexpr std::size_t kInspectionOverlapBytes = 1024;

// So many bytes from a segment's start decide where it ends, and are searched with it.
constexpr std::size_t deciding_bytes(std::size_t target) { return segment_bytes_max(target) + kInspectionOverlapBytes; }

// All that a build finds out about a segment.
struct Described {
  Segment segment;
  Bytes chunk_list;
  std::vector<crypto::Hash> slice_hashes;  // if it spans several files
};

struct Built {
  Head head;  // all but its name and number
  Index index;
  std::vector<disk::Stat> stats;      // of each entry, the same before and after it was read
  std::uint64_t duplicate_bytes = 0;  // of the blobs, which a peer makes from others
};

struct BuildOptions {
  code::Geometry geometry;
  std::uint32_t previous_target = 0;  // the segment_target of the last version of this name, if there is one
  std::uint32_t segment_groups = 0;   // for measurements: the target size of a segment. 0 leaves it to segment_target()
  crypto::Hashing hashing = crypto::Hashing::blake3;
  bool compress = true;
  bool skip_outside_links = false;  // rather than refuse them
  Exclusions exclusions;
  ParallelFor parallel;
  OnProgress progress;
  // Shown each segment's list of chunks, in order, on the calling thread. May be empty.
  std::function<void(const Segment&, ByteView chunk_list)> on_segment;
  // Shown all that is read, in ranges that overlap by kInspectionOverlapBytes or more, on any thread. A failure ends
  // the build. May be empty.
  std::function<Status(const Tree&, std::uint64_t offset, ByteView bytes)> inspect;
  // Given each segment's bytes, the very ones that are hashed, on any thread. May be empty.
  std::function<void(const Segment&, ByteView plain)> copy;
  // Given the blob of each segment that it packs and then its list of chunks, on any thread. May be empty.
  std::function<void(std::uint32_t segment, ByteView blob)> copy_packed;
  // Given a segment with its hash and seams, on any thread. If that has been built before, it sets the blob and returns
  // the list of chunks, and otherwise nothing. May be empty.
  std::function<Bytes(Segment&)> recall;
  // The segment at an offset, if its deciding bytes are proven untouched since an earlier build. It is then not read,
  // inspected or copied. May be empty.
  std::function<std::optional<Described>(const Built& so_far, std::uint64_t offset)> untouched;
  // Called once all has been read, and before the files are shown to be unchanged. A failure ends the build. May be
  // empty.
  std::function<Status(const Tree&)> after_reading;

  [[nodiscard]] ScanOptions scan_options() const {
    return {skip_outside_links ? Unfit::skip_outside_links : Unfit::refuse, exclusions, parallel};
  }
};

// Reads all of `path`, which must not be a link itself. Fails, naming the file, if something cannot be carried or
// changes meanwhile. The same content and options always give the same content hash.
Result<Built> build_version(disk::FileSystem& disk, const std::string& path, const BuildOptions& options = {});
// The same, from an earlier scan with those options. Whatever has changed since that scan fails it too.
Result<Built> build_version(disk::FileSystem& disk, const std::string& path, Scan found, const BuildOptions& options);
// A version that is an empty folder.
Result<Built> build_empty();

// The size in bytes that a version's segments aim for. `previous` is the last version's, or 0.
std::uint32_t segment_target(std::uint64_t total_bytes, const code::Geometry& geometry, std::uint32_t previous);

}  // namespace kestrel::bundle
