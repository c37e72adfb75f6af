#include "swarm/fetch/receiver.hpp"

#include "core/code/strips.hpp"

namespace kestrel::fetch {
namespace {

using Outcome = assemble::Assembler::Outcome;

constexpr int kUselessMax = 200;  // so that the count fits its byte

}  // namespace

Outcome Receiver::on_data(Time now, Parent& parent, Transfers& transfers, ByteView message) {
  parent.reliability.on_packet();
  Reader in(message);
  const auto header = wire::DataHeader::read(in);
  if (!in.ok()) return Outcome::unwanted;
  if (OpenRequest* open = parent.request(header.request)) {
    assemble::Piece& piece = *open->piece;
    return take({now, parent, header, message.size(), in}, transfers.find(piece.slot()),
                {piece.is_page(), open->mode != Mode::whole, &piece, open});
  }
  const auto ended = std::ranges::find(parent.ended, header.request, &Route::id);
  if (ended == parent.ended.end()) return Outcome::unwanted;
  return take({now, parent, header, message.size(), in}, transfers.find(ended->slot),
              {ended->of_page, ended->takes_recoded, ended->piece.lock().get()});
}

Outcome Receiver::take(Arrival arrival, Transfer* transfer, const Destination& to) {
  auto& [now, parent, header, message_bytes, in] = arrival;
  if (transfer == nullptr) return Outcome::unwanted;
  downlink_.on_arrival(now, parent, header, parent.neighbour->packet_bytes(message_bytes));
  if (!to.is_page) {
    ++transfer->received;
    transfer->recoded += header.recoded ? 1 : 0;
  }

  if (to.piece == nullptr || to.piece->closed()) return Outcome::unwanted;
  if (header.recoded && !to.takes_recoded) return Outcome::malformed;
  const link::Remote& remote = parent.remote();
  const code::PacketView packet = read_packet(in, header, to.piece->decoder().layout(), remote.salt);
  const assemble::Origin origin{remote.id, remote.address, remote.salt, header.recoded, parent.offers.made()};
  const Outcome outcome = assembler_.accept(now, *to.piece, packet, origin);

  OpenRequest* request = to.request;
  if (outcome == Outcome::gained || outcome == Outcome::finished) {
    if (request != nullptr && request->mode != Mode::probe) transfer->fed_at = now;
    parent.delivered_at = parent.useful_at = now;
    parent.reliability.on_useful_packet(outcome == Outcome::finished);
    ++useful_packets_[parent.near];
    downlink_.on_useful_packet(now, parent.near);
  } else if (outcome == Outcome::useless && request != nullptr && header.recoded) {
    // A random mix that adds nothing shows, 255 times in 256, that its sender has nothing more for that group.
    request->useless.at(header.group) = std::min(request->useless.at(header.group) + 1, kUselessMax);
  }
  return outcome;
}

code::PacketView Receiver::read_packet(Reader& in, const wire::DataHeader& header, const code::Layout& layout,
                                       std::uint64_t salt) {
  code::PacketView packet{.group = header.group, .fresh = !header.recoded};
  if (header.group >= layout.groups()) return packet;
  coefficients_.resize(layout.members(header.group).size());
  if (!header.recoded) code::coefficients_from_seed(header.seed(salt), coefficients_);
  if (!header.recoded && in.left() == layout.symbol_bytes() + 1) {
    const code::Strip strip = in.u8();
    if (strip >= code::strips_in(coefficients_.size())) return packet;
    code::keep_strip(strip, coefficients_);
  }
  packet.coefficients = header.recoded ? in.raw(coefficients_.size()) : coefficients_;
  if (in.left() == layout.symbol_bytes()) packet.payload = in.raw(assembler_.coder().payload_bytes(in.left()));
  return packet;
}

}  // namespace kestrel::fetch
