#include "wire/site_message.hpp"

#include <cassert>

namespace kestrel::wire {
namespace {

constexpr Duration kAgeUnit = 50ms;

constexpr std::uint8_t first_byte_of(SiteMessage::Kind kind) {
  return link::first_byte(link::Channel::site, static_cast<std::uint8_t>(kind));
}

}  // namespace

Bytes SiteMessage::encode(Time now) const {
  assert(candidates.size() <= kCandidatesMax);
  Bytes message;
  Writer out(message);
  out.u8(first_byte_of(kind));
  for (const Candidate& candidate : candidates) {
    out.raw(candidate.id);
    out.raw(candidate.address.ip);
    out.fixed(candidate.address.port);
    out.u8(candidate.score);
    out.u8(static_cast<std::uint8_t>(std::min<Duration>(now - candidate.alive_at + kAgeUnit, kAgeMax) / kAgeUnit));
  }
  return message;
}

std::optional<SiteMessage> SiteMessage::parse(Time sent_at, ByteView message) {
  Reader in(message);
  SiteMessage parsed{in.u8() == first_byte_of(Kind::redirect) ? Kind::redirect : Kind::list};
  while (in.left() > 0 && parsed.candidates.size() < kCandidatesMax) {
    parsed.candidates.push_back(
        {in.array<32>(), {in.array<16>(), in.fixed<std::uint16_t>()}, in.u8(), sent_at - in.u8() * kAgeUnit});
  }
  return in.done() ? std::optional(std::move(parsed)) : std::nullopt;
}

}  // namespace kestrel::wire
