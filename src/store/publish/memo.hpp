// What `publish` remembers of the last version that it read, so that it need not work on the same bytes again. It may
// be lost or damaged, since each list of chunks must pass that version's signed hash. See
// docs/internals/formats/export.md.
#pragma once

#include "bundle/build.hpp"

namespace kestrel::publish {

class Memo {
 public:
  // `method` is a hash of all else that the work depends on: the compressor, and the secrets that are searched for.
  explicit Memo(const crypto::Hash& method) : method_(method) {}

  // `last` must outlive it.
  void load(disk::FileSystem& disk, const std::string& path, const bundle::SignedHead& head, const bundle::Index& last);
  // The short hashes of the last version's chunks.
  std::vector<std::uint64_t> take_chunks() { return std::move(chunks_); }
  // As BuildOptions::recall.
  [[nodiscard]] Bytes recall(bundle::Segment& segment) const;

  // The new version's, in order.
  void add(const bundle::Segment& segment, ByteView chunk_list);
  // After all of those: whether the last version had the same bytes under this file's name, and they were searched.
  [[nodiscard]] bool has_searched(const bundle::Tree& tree, std::uint32_t entry) const;
  Status save(disk::FileSystem& disk, const std::string& path, const bundle::Head& head) const;

 private:
  struct Known {
    const bundle::Segment* segment;
    SharedBytes chunk_list;
  };

  crypto::Hash method_;
  const bundle::Index* last_ = nullptr;     // only if it was read by the same method
  std::map<bundle::BlobRef, Known> known_;  // likewise. By their plain bytes
  std::vector<std::uint64_t> chunks_;
  bundle::Index next_;  // only its segments
  Bytes lists_;
};

}  // namespace kestrel::publish
