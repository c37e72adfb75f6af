#include "net/membership/gossip.hpp"

namespace kestrel::membership {
namespace {

using Kind = Gossip::Kind;

constexpr std::uint32_t kRoundMax = UINT32_MAX / 2;  // so that the next never wraps
constexpr std::uint8_t kKeeps = 4, kHasInside = 32, kRests = 64, kFull = 128, kAudienceMax = 20;

// One byte has the access and how many addresses follow. This release knows one for each peer, and uses the first.
void write_record(Writer& out, const Record& record) {
  out.fixed(static_cast<std::uint64_t>(record.id));
  out.u8(static_cast<std::uint8_t>(record.access));
  record.address.write(out);
}

Record read_record(Reader& in) {
  const ShortId id{in.fixed<std::uint64_t>()};
  const std::uint8_t flags = in.u8();
  const Record record{id, static_cast<Access>(flags & 3), link::Address::read(in)};
  for (int further = flags >> 2 & 3; further > 0; --further) link::Address::read(in);
  return record;
}

void write_terms(Writer& out, const Terms& terms) {
  out.varint(terms.round);
  out.u8(static_cast<std::uint8_t>(static_cast<unsigned>(terms.access) | (terms.keeps ? kKeeps : 0U) |
                                   static_cast<unsigned>(terms.need) << 3 | (terms.inside ? kHasInside : 0U) |
                                   (terms.rests ? kRests : 0U) | (terms.full ? kFull : 0U)));
  out.u8(terms.audience);
  out.u8(terms.remaining);
  if (terms.inside) terms.inside->write(out);
}

Terms read_terms(Reader& in) {
  const std::uint32_t round = in.varint32(kRoundMax);
  const std::uint8_t flags = in.u8();
  return {.round = round,
          .access = static_cast<Access>(flags & 3),
          .keeps = (flags & kKeeps) != 0,
          .need = std::min(static_cast<Need>(flags >> 3 & 3), Need::starved),
          .audience = std::min(in.u8(), kAudienceMax),
          .remaining = std::min(in.u8(), Terms::kRemainingMax),
          .inside = (flags & kHasInside) != 0 ? std::optional(link::Address::read(in)) : std::nullopt,
          .rests = (flags & kRests) != 0,
          .full = (flags & kFull) != 0};
}

}  // namespace

Bytes Gossip::encode() const {
  Bytes message;
  Writer out(message);
  out.u8(link::first_byte(link::Channel::membership, static_cast<std::uint8_t>(kind)));
  if (kind == Kind::introduce) out.fixed(static_cast<std::uint64_t>(subject.id));
  if (kind == Kind::hunger) out.varint(rate);
  if (kind == Kind::meet || kind == Kind::referral) write_record(out, subject);
  if (kind == Kind::terms || kind == Kind::receipt) out.varint(serial);
  if (kind == Kind::terms) {
    write_terms(out, terms);
    out.sized(news);
  }
  if (kind != Kind::peers && kind != Kind::terms) return message;
  for (const auto* list : {&near, &far}) {
    out.varint(list->size());
    for (const Record& record : *list) write_record(out, record);
  }
  return message;
}

std::optional<Gossip> Gossip::parse(ByteView message) {
  Reader in(message);
  const auto kind = static_cast<Kind>(in.u8() & 0xf);
  Gossip gossip{.kind = kind};
  if (kind == Kind::introduce) gossip.subject.id = ShortId{in.fixed<std::uint64_t>()};
  if (kind == Kind::hunger) gossip.rate = in.varint();
  if (kind == Kind::meet || kind == Kind::referral) gossip.subject = read_record(in);
  if (kind == Kind::terms || kind == Kind::receipt) gossip.serial = in.varint32();
  if (kind == Kind::terms) {
    gossip.terms = read_terms(in);
    gossip.news = to_bytes(in.sized());
  }
  if (kind == Kind::peers || kind == Kind::terms) {
    for (auto* list : {&gossip.near, &gossip.far}) {
      list->resize(in.varint(kListMax));
      for (Record& record : *list) record = read_record(in);
    }
  }
  if (!in.ok() || kind > Kind::referral) return std::nullopt;
  return gossip;
}

Bytes encode_advice(const std::vector<link::Address>& addresses) {
  Bytes advice;
  Writer out(advice);
  out.varint(addresses.size());
  for (const link::Address& address : addresses) address.write(out);
  return advice;
}

std::vector<link::Address> parse_advice(ByteView advice) {
  Reader in(advice);
  std::vector<link::Address> addresses(in.varint(Gossip::kListMax));
  for (link::Address& address : addresses) address = link::Address::read(in);
  return in.ok() ? addresses : std::vector<link::Address>{};
}

}  // namespace kestrel::membership
