#include "swarm/wire/site_message.hpp"

#include <cassert>

namespace kestrel::wire {
namespace {

constexpr Duration kAgeUnit = 50ms;
constexpr std::uint8_t kLastResort = 0x80, kLags = 0x40;  // beside the help
constexpr std::uint8_t kProbe = link::first_byte(link::Channel::site, 3);
constexpr std::uint8_t kProbeAnswer = link::first_byte(link::Channel::site, 4);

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
    out.u8(candidate.wins);
    out.u8(static_cast<std::uint8_t>(candidate.help) | (candidate.last_resort ? kLastResort : 0) |
           (candidate.lags ? kLags : 0));
  }
  return message;
}

std::optional<SiteMessage> SiteMessage::parse(Time sent_at, ByteView message) {
  Reader in(message);
  const std::uint8_t first = in.u8();
  SiteMessage parsed;
  for (const Kind kind : {Kind::redirect, Kind::appeal, Kind::ask, Kind::nearby}) {
    if (first == first_byte_of(kind)) parsed.kind = kind;
  }
  while (in.left() > 0 && parsed.candidates.size() < kCandidatesMax) {
    parsed.candidates.push_back({in.array<32>(),
                                 {in.array<16>(), in.fixed<std::uint16_t>()},
                                 in.u8(),
                                 sent_at - in.u8() * kAgeUnit,
                                 in.u8(),
                                 static_cast<Help>(Reader(in).u8() & ~(kLastResort | kLags)),
                                 (Reader(in).u8() & kLastResort) != 0,
                                 (in.u8() & kLags) != 0});
    if (parsed.candidates.back().help > Help::relieving) return std::nullopt;
  }
  return in.done() ? std::optional(std::move(parsed)) : std::nullopt;
}

Bytes ProbeMessage::encode() const {
  Bytes message;
  Writer out(message);
  out.u8(rate ? kProbeAnswer : kProbe);
  out.u8(count);
  rate ? out.fixed(*rate) : message.resize(kBytes);
  return message;
}

std::optional<ProbeMessage> ProbeMessage::parse(ByteView message) {
  Reader in(message);
  const std::uint8_t first = in.u8();
  if (first == kProbe && message.size() == kBytes) return ProbeMessage{.count = in.u8()};
  const ProbeMessage answer{.count = in.u8(), .rate = in.fixed<std::uint32_t>()};
  return first == kProbeAnswer && in.done() ? std::optional(answer) : std::nullopt;
}

}  // namespace kestrel::wire
