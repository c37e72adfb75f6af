// Decides which packets the log has room for. Those that are left out have never counted as saved.
//
// The log takes no room that is reserved for files, and never the last of its disk. A broadcast also fills all segments
// at once. If their packets took the room before any had enough, none could be finished. So it begins a segment only
// if there is room to finish all that have been.
//
// The logs of the versions that this one replaces stay until their room is what it lacks.
#pragma once

#include "store/records/packet_log.hpp"
#include "store/shared/context.hpp"
#include "store/staging/forerunners.hpp"

namespace kestrel::store {

class LogRoom {
 public:
  LogRoom(const Context& context, const bundle::Index& index, const records::PacketLog& packets,
          Forerunners& forerunners)
      : context_(context), index_(index), packets_(packets), forerunners_(forerunners) {}

  bool admits(const SavePackets& request);
  // By how much the log may still grow.
  [[nodiscard]] double spare_bytes() const;

 private:
  bool admits_spooled(std::uint32_t segment);
  // The bytes of blobs that a broadcast may still begin.
  [[nodiscard]] double measure() const;

  const Context& context_;
  const bundle::Index& index_;
  const records::PacketLog& packets_;
  Forerunners& forerunners_;
  double unmeasured_bytes_ = 0;  // that may be written before the next look at the disk
  double allowance_ = 0;
  std::uint32_t questions_ = 0;  // about segments that had no packets
  bool told_ = false;
};

}  // namespace kestrel::store
