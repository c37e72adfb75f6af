// Decides how many segments may wait on the disk as a broadcast's packets.
//
// A broadcast fills all segments at once. If their packets filled the disk before any had enough, none could ever be
// finished. So a segment is begun only if there is room to finish all that have been.
#pragma once

#include "records/packet_log.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

class SpoolRoom {
 public:
  SpoolRoom(const Context& context, const bundle::Index& index, const records::PacketLog& packets)
      : context_(context), index_(index), packets_(packets) {}

  // Whether to save more packets of that segment's blob.
  bool admits(std::uint32_t segment);

 private:
  // The bytes of blobs that may still be begun.
  [[nodiscard]] double measure() const;

  const Context& context_;
  const bundle::Index& index_;
  const records::PacketLog& packets_;
  double allowance_ = 0;
  std::uint32_t questions_ = 0;  // about segments that had no packets
  bool told_ = false;
};

}  // namespace kestrel::store
