#include "swarm/cast/calls.hpp"

#include "swarm/wire/fields.hpp"

namespace kestrel::cast {
namespace {

using wire::bit;
using wire::has;
using wire::read_rate;
using wire::write_rate;

constexpr std::size_t kCallersMax = 1024;
constexpr std::uint32_t kMembersMax = 1 << 20;

crypto::Secret key_of_calls(const crypto::Secret& secret) {
  return crypto::hmac(secret, as_bytes("kestrel cast 1 calls"));
}

}  // namespace

Bytes Call::encode() const {
  Bytes message;
  Writer out(message);
  out.u8(static_cast<std::uint8_t>(stage) | bit(whole, 3) | bit(capped, 4));
  if (stage != Stage::present) outlook.write(out);
  out.fixed(port);
  out.fixed(limit);
  out.u8(serial);
  out.varint(std::min(members, kMembersMax));
  write_rate(out, strength);
  out.raw(word);
  return message;
}

std::optional<Call> Call::parse(ByteView message) {
  Reader in(message);
  const std::uint8_t flags = in.u8();
  const auto stage = static_cast<Stage>(flags & 7);
  const Call call{.stage = stage,
                  .whole = has(flags, 3),
                  .capped = has(flags, 4),
                  .outlook = stage == Stage::present ? Outlook{} : Outlook::read(in),
                  .port = in.fixed<std::uint16_t>(),
                  .limit = in.fixed<std::uint16_t>(),
                  .serial = in.u8(),
                  .members = in.varint32(kMembersMax),
                  .strength = read_rate(in),
                  .word = to_bytes(in.rest())};
  return in.done() && call.stage <= Stage::present ? std::optional(call) : std::nullopt;
}

Bytes TrainPacket::encode() const {
  Bytes message{static_cast<std::uint8_t>(bit(direct, 0) | bit(narrow, 1)), train, place};
  // That makes the datagram as long as one of data.
  message.resize((narrow ? code::kNarrowSymbolBytes : code::Geometry{}.symbol_bytes) - 1);
  return message;
}

std::optional<TrainPacket> TrainPacket::parse(ByteView message) {
  Reader in(message);
  const std::uint8_t flags = in.u8();
  const TrainPacket packet{has(flags, 0), in.u8(), in.u8(), has(flags, 1)};
  return in.ok() ? std::optional(packet) : std::nullopt;
}

Bytes Answer::encode() const {
  Bytes message;
  Writer out(message);
  out.u8(bit(unicast.keeps_up, 0) | bit(fresh, 1) | bit(paused, 2) | bit(wide, 3));
  out.fixed(caller);
  write_rate(out, unicast.goodput);
  out.fixed(static_cast<std::uint16_t>(std::min<Duration>(unicast.tested, 1min) / 1ms));
  out.u8(missed);
  for (const double rate : {rival, cast, direct}) write_rate(out, rate);
  out.u8(static_cast<std::uint8_t>(std::lround(std::min(survival, 1.0) * UINT8_MAX)));
  out.fixed(static_cast<std::uint16_t>(from_seconds(dozing.beacon) / rate::kStampUnit));
  write_rate(out, dozing.link);
  return message;
}

std::optional<Answer> Answer::parse(ByteView message) {
  Reader in(message);
  const std::uint8_t flags = in.u8();
  const Answer answer{.caller = in.fixed<MemberId>(),
                      .unicast = {read_rate(in), in.fixed<std::uint16_t>() * 1ms, has(flags, 0)},
                      .fresh = has(flags, 1),
                      .paused = has(flags, 2),
                      .wide = has(flags, 3),
                      .missed = in.u8(),
                      .rival = read_rate(in),
                      .cast = read_rate(in),
                      .direct = read_rate(in),
                      .survival = 1.0 * in.u8() / UINT8_MAX,
                      .dozing = {in.fixed<std::uint16_t>() * to_seconds(rate::kStampUnit), read_rate(in)}};
  return in.done() ? std::optional(answer) : std::nullopt;
}

CallCipher::CallCipher(link::Suite& suite, const crypto::Secret& fleet_secret)
    : suite_(suite),
      key_(key_of_calls(fleet_secret)),
      own_(link::first_word(suite.fresh())),
      cipher_(Cipher::of_member(suite, key_, own_)) {}

void CallCipher::set_secret(const crypto::Secret& secret) {
  key_ = key_of_calls(secret);
  cipher_ = Cipher::of_member(suite_, key_, own_);
}

ByteView CallCipher::seal(link::Kind kind, CastId id, ByteView message) {
  if (sealed_ == UINT32_MAX) cipher_ = Cipher::of_member(suite_, key_, ++own_), sealed_ = 0;
  return cipher_.seal({kind, id, ++sealed_, own_}, message);
}

ByteView CallCipher::open(const Envelope& envelope, ByteSpan datagram) {
  if (envelope.member == own_) return {};
  const ByteView message = Cipher::of_member(suite_, key_, envelope.member).open(envelope, datagram);
  if (message.empty() || envelope.kind != link::Kind::cast_call) return message;
  if (latest_calls_.size() == kCallersMax) latest_calls_.clear();
  Counter& latest = latest_calls_[envelope.member];
  if (envelope.counter <= latest) return {};
  latest = envelope.counter;
  return message;
}

}  // namespace kestrel::cast
