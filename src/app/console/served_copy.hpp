// One version's files on this machine, as --serve-files reads them.
#pragma once

#include <atomic>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::console {

// It holds no file open, so no reader keeps an update or a withdrawal waiting. For one thread, but for `barred`.
class ServedCopy {
 public:
  ServedCopy(disk::FileSystem& disk, std::string state, bundle::SignedHead its_head)
      : head(std::move(its_head)), disk_(disk), state_(std::move(state)) {}

  // Comes before all that follow, and is cheap once it has succeeded.
  Status open();
  [[nodiscard]] const bundle::Tree& tree() const { return index_.tree; }
  // The file or folder to which a path leads. It follows the signed links, and never asks the disk.
  [[nodiscard]] std::optional<std::uint32_t> find(std::string_view path) const;
  // Fails with `denied` unless every user of this machine may read it, and with `damaged` if it has been replaced.
  Status check(std::uint32_t entry);
  // Some bytes of a file from this offset on, which are proven to be the signed ones.
  Result<Bytes> read(std::uint32_t entry, std::uint64_t offset);

  const bundle::SignedHead head;
  std::atomic<bool> barred = false;  // it has been withdrawn, or is no longer trusted

 private:
  disk::FileSystem& disk_;
  std::string state_, top_, out_;
  bundle::Index index_;
  // By their offsets in the stream: the parts of segments that have passed their signed hash. A map viewer asks for a
  // few kB at a time, and a segment has some MB.
  std::map<std::uint64_t, bundle::BlobRef> pieces_;
};

}  // namespace kestrel::console
