// Takes a parent's data messages: finds the piece that each is for, and hands its packet to the Assembler.
#pragma once

#include "swarm/assemble/assembler.hpp"
#include "swarm/fetch/downlink.hpp"
#include "swarm/fetch/transfer.hpp"

namespace kestrel::fetch {

class Receiver {
 public:
  Receiver(assemble::Assembler& assembler, Downlink& downlink) : assembler_(assembler), downlink_(downlink) {}

  assemble::Assembler::Outcome on_data(Time now, Parent& parent, Transfers& transfers, ByteView message);
  [[nodiscard]] const site::Sides<std::uint64_t>& useful_packets() const { return useful_packets_; }

 private:
  struct Arrival {
    Time now;
    Parent& parent;
    const wire::DataHeader& header;
    std::size_t message_bytes;
    Reader in;  // after the header
  };
  // As a Route, but it owns nothing: counting references for each packet would stall on its payload's copy.
  struct Destination {
    bool is_page, takes_recoded;
    assemble::Piece* piece;
    OpenRequest* request = nullptr;  // if it is still open
  };

  assemble::Assembler::Outcome take(Arrival arrival, Transfer* transfer, const Destination& to);
  // What follows the header. Valid until the next call. A malformed packet fits no decoder.
  code::PacketView read_packet(Reader& in, const wire::DataHeader& header, const code::Layout& layout,
                               std::uint64_t salt);

  assemble::Assembler& assembler_;
  Downlink& downlink_;
  Bytes coefficients_;
  site::Sides<std::uint64_t> useful_packets_;
};

}  // namespace kestrel::fetch
