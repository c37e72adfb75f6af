// While a repair is staged, somebody may put a missing file back into the installed tree. This finds the segments that
// are then there again, so that the repair needs no neighbour for them.
#pragma once

#include <map>

#include "bundle/index.hpp"
#include "core/base/bitmap.hpp"
#include "core/base/time.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::store {

class PutBack {
 public:
  struct Segment {
    std::uint32_t number;
    SharedBytes plain;
  };

  // `snapshot` is the path of one, which is read for what the tree lacks.
  PutBack(disk::FileSystem& disk, const bundle::Index& index, std::string top, std::string snapshot = "")
      : disk_(disk), index_(index), top_(std::move(top)), snapshot_(std::move(snapshot)) {}

  void look_at(std::string top) { top_ = std::move(top); }

  // Looks at the next segment that is not held, and reads it unless its files are as they were at the last read.
  std::optional<Segment> step(const Bitmap& held);
  // Whether the installed tree now has every segment. It reads those that are not held first, and none unless some file
  // has changed since the last call.
  bool is_whole(const Bitmap& held);
  // Whether the last step ended a pass.
  [[nodiscard]] bool at_start() const { return next_ == 0; }
  // Every segment is to be read again, since a file may have been unreadable with no sign in its times.
  void forget() { tried_.clear(); }

 private:
  // Of the files that a segment lies in, unless one is missing.
  [[nodiscard]] std::optional<std::uint64_t> digest(std::uint32_t segment) const;

  disk::FileSystem& disk_;
  const bundle::Index& index_;
  std::string top_, snapshot_;
  std::map<std::uint32_t, std::uint64_t> tried_;  // by segment: a digest of its files
  std::uint64_t tried_whole_ = 0;                 // the same, for all segments
  std::uint32_t next_ = 0;
};

}  // namespace kestrel::store
