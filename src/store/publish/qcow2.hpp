// Reads the disk in a qcow2 image, whose compressed clusters have no header and are found only by its tables.
// See docs/interop/qcow2.txt in QEMU's source.
#pragma once

#include <functional>
#include <optional>

#include "store/publish/stream.hpp"

namespace kestrel::publish {

// The clusters that are in use, in the disk's order: those of the present disk, and then those of each snapshot.
class Qcow2Stream final : public Stream {
 public:
  struct Header {
    // Nothing unless the bytes begin with a likely one.
    static std::optional<Header> parse(ByteView bytes);
    std::uint64_t cluster_bits = 0, tables_at = 0, tables = 0, entry_bytes = 0, snapshots_at = 0, snapshots = 0;
  };
  // Gives fewer bytes at the end of the image.
  using Read = std::function<Bytes(std::uint64_t at, std::size_t count)>;

  Qcow2Stream(const Header& header, Read read);
  ByteView next() override;

 private:
  [[nodiscard]] Bytes read_cluster(std::uint64_t entry) const;
  bool turn_to_next_snapshot();

  Header header_;  // its snapshots are those still to come
  Read read_;
  std::size_t cluster_bytes_;
  Bytes top_, table_, cluster_;
  std::size_t top_at_ = 0, table_at_ = 0;
};

}  // namespace kestrel::publish
