// Finds the bytes of a new version in local files: whole segments by their hashes, then chunks.
//
// Nothing on the disk is trusted. Every byte handed out has just been read and has passed a hash that the new
// version's index commits to, so local files may change or vanish at any time, and that costs only a download.
#pragma once

#include <functional>
#include <set>

#include "base/bitmap.hpp"
#include "bundle/chunk_list.hpp"
#include "disk/file_system.hpp"

namespace kestrel::bundle {

// Runs a task that reads the files at `top`, and gives up, with false, if they have stopped answering. The task is then
// left behind, so it must own all that it uses but the disk that it is given.
using Guard = std::function<bool(const std::string& top, std::function<void(disk::FileSystem&)> task)>;

// A file or folder that may hold some of the bytes.
struct LocalCopy {
  std::string top;
  std::shared_ptr<const Index> index;  // of the earlier version that it holds. Null for any other file or folder
  std::optional<Bitmap> held;          // if it holds only some segments of that version
  // If its files do not hold the plain bytes: fills `out` from the stream of `index`, as far as it can.
  std::function<void(std::uint64_t offset, ByteSpan out)> read;
  Guard guard;  // if it may lie on a share that hangs
};

// For one thread at a time. Call step() until surveyed(). Once planned(), the bitmaps are final.
class Reuse {
 public:
  // `missing` marks the segments to look for. Earlier copies are preferred. Does no I/O.
  Reuse(disk::FileSystem& disk, std::shared_ptr<const Index> index, Bitmap missing, std::vector<LocalCopy> copies);

  // Reads a few MB of the copies.
  void step();
  // True from the start if every copy has an index.
  [[nodiscard]] bool planned() const { return unknown_.empty(); }
  [[nodiscard]] bool surveyed() const { return planned() && unsurveyed_.empty(); }

  // Segments that a copy should hold whole.
  [[nodiscard]] const Bitmap& local() const { return local_; }
  // The other missing ones, unless the copies have no other bytes. Each needs its list of chunks fetched.
  [[nodiscard]] const Bitmap& reusable() const { return reusable_; }

  struct Whole {
    SharedBytes plain;
    const LocalCopy* copy;  // its index is never null here
    std::uint64_t offset;   // in that index's stream, for whoever wants to clone the files' blocks
  };
  // A local segment, or nothing if it must be fetched after all.
  [[nodiscard]] std::optional<Whole> read_whole(std::uint32_t segment) const;

  struct Range {
    std::uint32_t offset;  // within the segment's blob
    Bytes bytes;
  };
  // What the copies have of a reusable segment's blob, which may be all or none: in order, with touching ranges
  // joined. `chunk_list` has passed its hash. Before surveyed() it finds less.
  [[nodiscard]] std::vector<Range> read_parts(std::uint32_t segment, ByteView chunk_list);

 private:
  struct Place {
    std::uint64_t copy : 16, offset : 48;
  };
  struct Stretch {
    Place start;
    std::uint32_t bytes;
  };
  struct KnownChunk {
    ChunkHash hash;
    Place place;
  };

  void offer(const BlobRef& plain, Place place);
  void cut_unknown_copy();
  void finish_plan();
  void survey(const Stretch& stretch);
  [[nodiscard]] Bytes read(Place place, std::size_t bytes) const;

  // Returns whether the copy has answered.
  bool attempt(std::size_t copy, const std::function<void(disk::FileSystem&)>& task) const;

  disk::FileSystem& disk_;
  mutable std::set<std::size_t> hung_;  // copies, which are not asked again
  std::shared_ptr<const Index> index_;
  std::vector<LocalCopy> copies_;
  Bitmap missing_, local_, reusable_;
  std::vector<std::uint32_t> by_hash_;  // the segments, in order of their plain hashes
  std::vector<Place> places_;           // of each local segment

  std::vector<std::uint16_t> unknown_;  // copies that came without an index and are not yet cut, last first
  std::uint64_t cut_bytes_ = 0;         // of the one in hand
  std::vector<Stretch> unsurveyed_;     // segments of the copies that the new version lacks, last first once planned
  std::vector<KnownChunk> chunks_;
  bool chunks_sorted_ = true;
};

}  // namespace kestrel::bundle
