// Writes a patch's file, and indexes it as a bundle of that one file. See docs/internals/formats/patch.md.
#pragma once

#include "bundle/build.hpp"

namespace kestrel::publish {

class PatchWriter {
 public:
  // Given each segment's bytes, in order.
  using Sink = std::function<Status(std::uint64_t offset, ByteView bytes)>;
  PatchWriter(const code::Geometry& geometry, Sink sink) : geometry_(geometry), sink_(std::move(sink)) {}

  Status append(ByteView records);
  // The head lacks its name, its number and the patch's own fields.
  Result<bundle::Built> finish(ByteView table);

 private:
  Status end_segment();

  code::Geometry geometry_;
  Sink sink_;
  bundle::Index index_;
  Bytes pending_;
  std::uint64_t size_ = 0;
};

}  // namespace kestrel::publish
