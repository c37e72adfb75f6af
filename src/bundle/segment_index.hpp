// Finds segments by their hashes, wherever they lie: in a tree, a snapshot or on a stick.
#pragma once

#include <functional>

#include "bundle/index.hpp"

namespace kestrel::bundle {

// Fills `out` from a version's stream. The bytes are unchecked.
using ReadAt = std::function<Status(std::uint64_t offset, ByteSpan out)>;
// Gives the plain bytes of one of a version's segments, which have passed their hash.
using ReadSegment = std::function<Result<SharedBytes>(std::uint32_t segment)>;

class SegmentIndex {
 public:
  // Sources are tried in the order in which they were added.
  void add(const Index& index, ReadSegment source);
  [[nodiscard]] bool has(const BlobRef& plain) const { return places_.contains(plain); }
  // Fails as the last source did. It is thread-safe if they are.
  [[nodiscard]] Result<SharedBytes> read(const BlobRef& plain) const;

 private:
  std::vector<ReadSegment> sources_;
  std::multimap<BlobRef, std::pair<std::size_t, std::uint32_t>> places_;  // a source, and its segment
};

// Reads a version's stream from its segments, and keeps the last one at hand. `index` must outlast it.
class PlainStream {
 public:
  PlainStream(const Index& index, ReadSegment read) : index_(&index), read_(std::move(read)) {}

  // The first of so many bytes, as far as one segment has them. They stay valid until the next call.
  Result<ByteView> some(std::uint64_t offset, std::uint64_t size);
  // As ReadAt. It fails if a segment does, but fills all the rest.
  Status operator()(std::uint64_t offset, ByteSpan out);

 private:
  const Index* index_;
  ReadSegment read_;
  std::optional<std::uint32_t> segment_;
  Result<SharedBytes> plain_;
};

}  // namespace kestrel::bundle
