// Takes a broadcast's packets of the segments for which memory has no room, and sends them to the disk in batches.
//
// A broadcast goes round all segments, so all are unfinished until near the end. Those on the disk are not read back
// until they have enough packets to be decoded.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/cast/messages.hpp"

namespace kestrel::cast {

class BroadcastSpool {
 public:
  BroadcastSpool(assemble::Assembler& assembler, wire::Slot slot)
      : assembler_(assembler), assembly_(assembler.at(slot)) {}

  // Whether packets of that segment belong here, since it has no piece that they fit.
  [[nodiscard]] bool takes(std::uint32_t segment) const;
  // The layout of a segment that it takes.
  [[nodiscard]] std::shared_ptr<const code::Layout> layout(std::uint32_t segment) const;
  void add(Counter counter, std::uint32_t segment, code::PacketView packet);
  // Hands over the batches that are full or whose turn is over, as of that counter, or else all. Returns whether that
  // finished a segment.
  bool flush(Counter end, bool all);
  // Call often, and before the first flush. Has the segments that are ripe read back.
  void poll(Time now);

 private:
  // By counter, since one packet may be heard on two interfaces.
  using Batch = std::map<Counter, code::Packet>;

  [[nodiscard]] bool fits_in_memory() const;

  assemble::Assembler& assembler_;
  const assemble::Assembly& assembly_;
  std::map<std::uint32_t, Batch> batches_;  // by segment
  std::size_t packets_ = 0;                 // in them
  Time now_;
};

}  // namespace kestrel::cast
