// What a staged version still has to add to the disk: blocks, and not bytes, since a small file takes a whole one.
#pragma once

#include "store/shared/room.hpp"
#include "store/staging/salvage.hpp"
#include "store/staging/tree_writer.hpp"

namespace kestrel::store {

class Footprint {
 public:
  // `probe` is a free name in the output folder, for a scratch file.
  Footprint(const Context& context, const bundle::Index& index, const TreeWriter& files, std::string probe)
      : context_(context), index_(index), files_(files), probe_(std::move(probe)) {}

  // The blocks of the missing segments, before anything is known of links and names.
  std::uint64_t estimate(const Bitmap& held);
  // Looks at the disk, and at which of the tree's names `top` has already. Call it before the others.
  Status measure(const std::string& top);
  // Every name has been made since then.
  void names_made() { names_ = {}; }

  // Linked files need no room. Segments that are still to be copied from local files need no room if the file system
  // can share their blocks.
  Need need(const Bitmap& held, const std::optional<Salvage>& salvage);
  // What the files under `top` have taken already for the missing segments. A write takes whole blocks, on exFAT and
  // FAT all those before it too, and a file that was a forerunner's has that one's bytes. This opens each unfinished
  // file that is large enough to matter.
  std::uint64_t taken_ahead(const std::string& top, const Bitmap& held);
  [[nodiscard]] std::uint64_t disk_bytes_of(std::uint32_t segment) const { return need_of(segment).disk_bytes; }
  // For when such a copy has run out of space after all.
  void stop_counting_on_sharing() { shares_blocks_ = false; }

 private:
  Result<Need> missing_names(const std::string& top, const disk::Space& space) const;
  // With the blocks that begin in it.
  [[nodiscard]] Need need_of(std::uint32_t segment, const std::optional<Origin>& shared_with = {}) const;
  bool shares_blocks(const Salvage& salvage);

  const Context& context_;
  const bundle::Index& index_;
  const TreeWriter& files_;
  std::string probe_;
  std::uint64_t block_bytes_ = 1;
  std::optional<Bitmap> holes_;   // segments of zeros, which take no blocks
  std::optional<Bitmap> stale_;   // missing segments in whose place a file with gaps has other bytes
  std::uint64_t free_bytes_ = 0;  // at the last measure
  Need names_;
  std::optional<bool> shares_blocks_;  // once it has been tried
};

}  // namespace kestrel::store
