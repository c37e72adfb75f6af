#include "fetch/receiver.hpp"

namespace kestrel::fetch {
namespace {

using Outcome = assemble::Assembler::Outcome;

constexpr int kUselessMax = 200;  // so that the count fits its byte

// Nothing unless the request is open or has ended lately.
std::optional<Route> route_of(Parent& parent, wire::RequestId id) {
  if (const OpenRequest* open = parent.request(id)) return Route::of(*open);
  const auto ended = std::ranges::find(parent.ended, id, &Route::id);
  return ended == parent.ended.end() ? std::nullopt : std::optional(*ended);
}

}  // namespace

Outcome Receiver::on_data(Time now, Parent& parent, Transfers& transfers, ByteView message) {
  parent.reliability.on_packet();
  Reader in(message);
  const auto header = wire::DataHeader::read(in);
  const auto route = route_of(parent, header.request);
  Transfer* transfer = route && in.ok() ? transfers.find(route->slot) : nullptr;
  if (transfer == nullptr) return Outcome::unwanted;

  downlink_.on_arrival(now, parent, header, parent.neighbour->packet_bytes(message.size()));
  if (!route->of_page) {
    ++transfer->received;
    transfer->recoded += header.recoded ? 1 : 0;
  }

  const std::shared_ptr<assemble::Piece> piece = route->piece.lock();
  if (!piece || piece->closed()) return Outcome::unwanted;
  if (header.recoded && !route->takes_recoded) return Outcome::malformed;
  const link::Remote& remote = parent.remote();
  const code::PacketView packet = read_packet(in, header, piece->decoder().layout(), remote.salt);
  const Outcome outcome =
      assembler_.accept(now, *piece, packet, assemble::Origin{remote.id, remote.address, remote.salt, header.recoded});

  OpenRequest* request = parent.request(header.request);
  if (outcome == Outcome::gained || outcome == Outcome::finished) {
    if (request != nullptr && request->mode != Mode::probe) transfer->fed_at = now;
    parent.delivered_at = now;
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
  code::PacketView packet{header.group};
  if (header.group >= layout.groups()) return packet;
  coefficients_.resize(layout.members(header.group).size());
  if (!header.recoded) code::coefficients_from_seed(header.seed(salt), coefficients_);
  packet.coefficients = header.recoded ? in.raw(coefficients_.size()) : coefficients_;
  if (in.left() == layout.symbol_bytes()) packet.payload = in.raw(assembler_.coder().payload_bytes(in.left()));
  return packet;
}

}  // namespace kestrel::fetch
