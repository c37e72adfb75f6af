#include "swarm/wire/search_message.hpp"

namespace kestrel::wire {

Bytes SearchMessage::encode() const {
  Bytes message;
  Writer out(message);
  out.u8(link::first_byte(link::Channel::search, static_cast<std::uint8_t>(kind)));
  out.u8(hops);
  out.raw(version);
  out.raw(peer);
  out.raw(address.ip);
  out.fixed(address.port);
  return message;
}

std::optional<SearchMessage> SearchMessage::parse(ByteView message) {
  Reader in(message);
  const SearchMessage parsed{static_cast<Kind>(in.u8() - link::first_byte(link::Channel::search)),
                             in.u8(),
                             in.array<sizeof(bundle::VersionId)>(),
                             in.array<sizeof(link::PeerId)>(),
                             {in.array<16>(), in.fixed<std::uint16_t>()}};
  return in.done() && parsed.kind <= Kind::plea && parsed.hops <= kHopsMax ? std::optional(parsed) : std::nullopt;
}

}  // namespace kestrel::wire
