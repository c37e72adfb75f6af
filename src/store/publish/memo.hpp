// What `publish` remembers of the last version that it read, so that it need not work on the same bytes again. It may
// be lost or damaged, since each list of chunks must pass that version's signed hash. See
// docs/internals/formats/fleet.md.
//
// Each segment also has a mark, which stands for the inodes, sizes and times of the files around it. It counts only
// until the machine restarts, since a power cut can keep a write and lose its times.
#pragma once

#include "bundle/build.hpp"
#include "core/base/bitmap.hpp"

namespace kestrel::publish {

class Memo {
 public:
  // `method` is a hash of all else that the work depends on: the compressor, and the secrets that are searched for.
  // `mounting` is that of the files. Those in `always_dated` were seen without a writer after `began_ms`, the Unix
  // time.
  Memo(const crypto::Hash& method, std::uint64_t mounting, Bitmap always_dated, std::uint64_t began_ms)
      : method_(method), mounting_(mounting), always_dated_(std::move(always_dated)), began_ms_(began_ms) {}

  // `last` must outlive it.
  void load(disk::FileSystem& disk, const std::string& path, const bundle::SignedHead& head, const bundle::Index& last);
  // The short hashes of the last version's chunks.
  std::vector<std::uint64_t> take_chunks() { return std::move(chunks_); }
  // As BuildOptions::recall.
  [[nodiscard]] Bytes recall(bundle::Segment& segment) const;
  // As BuildOptions::untouched.
  [[nodiscard]] std::optional<bundle::Described> untouched(const bundle::Built& so_far, std::uint64_t offset) const;

  // The new version's, in order.
  void add(const bundle::Segment& segment, ByteView chunk_list);
  // After all of those: whether the last version had the same bytes under this file's name, and they were searched.
  [[nodiscard]] bool has_searched(const bundle::Tree& tree, std::uint32_t entry) const;
  Status save(disk::FileSystem& disk, const std::string& path, const bundle::Built& built) const;

 private:
  struct Known {
    const bundle::Segment* segment;
    SharedBytes chunk_list;
  };

  [[nodiscard]] crypto::Hash mark_at(const bundle::Built& built, std::uint64_t offset) const;
  // Whether every write since those bytes were read will show in their mark.
  [[nodiscard]] bool can_mark(const bundle::Built& built, std::uint64_t offset) const;

  crypto::Hash method_;
  std::uint64_t mounting_;
  Bitmap always_dated_;
  std::uint64_t began_ms_;
  std::map<crypto::Hash, std::uint32_t> marked_;  // the last version's segments
  const bundle::Index* last_ = nullptr;           // only if it was read by the same method
  std::map<bundle::BlobRef, Known> known_;        // likewise. By their plain bytes
  std::vector<std::uint64_t> chunks_;
  bundle::Index next_;  // only its segments
  Bytes lists_;
};

}  // namespace kestrel::publish
