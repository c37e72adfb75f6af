// The messages of Channel::membership. See docs/internals/formats/membership.md.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::membership {

// Who can dial a peer.
enum class Access : std::uint8_t {
  unknown,
  open,      // anyone
  filtered,  // only those that it dials at the same time, as behind an ordinary NAT
  closed,    // nobody: its NAT picks a new port for each destination
};

// The first eight bytes of an identity, which is enough to ask for a peer. The handshake proves the rest.
enum class ShortId : std::uint64_t {};
inline ShortId short_id(const link::PeerId& id) { return ShortId{Reader(id).fixed<std::uint64_t>()}; }

// What gossip says of one peer.
struct Record {
  ShortId id{};
  Access access = Access::unknown;
  link::Address address;
  std::optional<link::Address> inside;  // as in its Terms. It is not sent, but may take the place of the address

  bool operator==(const Record&) const = default;
};

enum class Need : std::uint8_t {
  none,
  more,     // it lacks something, and is getting data
  starved,  // it lacks something, and is getting none
};

// What one end says about a connection.
struct Terms {
  static constexpr std::uint8_t kRemainingMax = 32;

  std::uint32_t round = 0;  // only rises. In an even one the two are neighbours, once both have said it
  Access access = Access::unknown;
  bool keeps = false;                   // the sender has too few others to do without this connection
  Need need = Need::none;               // anything else asks for a turn as a neighbour
  std::uint8_t audience = 0;            // the bits in the number of peers to which it can pass data on
  std::uint8_t remaining = 0;           // of what it needs, in 32nds and rounded up. 0 if it does not say
  std::optional<link::Address> inside;  // its address behind its NAT, for others who are behind the same one
  bool rests = false;  // the sender has no work. If it keeps the connection, that is one of its lifelines
  bool full = false;   // it has lifelines enough, so the receiver should find another

  bool operator==(const Terms&) const = default;
};

struct Gossip {
  enum class Kind : std::uint8_t {
    ask,        // for peers
    peers,      // some to dial
    terms,      // repeated until a receipt comes. Also has peers when it turns a newcomer away, and any news
    receipt,    // for the terms with this serial
    part,       // the sender has neighbours to spare, so part from it if you do too
    introduce,  // have this contact of yours dial me
    meet,       // this contact of mine is dialling you, so dial it
    hunger,     // the sender's downlink has room, so name a holder that would do better than all its parents
    referral,   // such a holder
  };
  static constexpr std::size_t kListMax = 16;
  static constexpr std::size_t kNewsBytesMax = 1100;  // in terms that have no peers

  Kind kind = Kind::ask;
  std::vector<Record> near, far;  // from the receiver, as far as the sender can tell
  Record subject;                 // to introduce, meet or refer to. The first needs only its id
  std::uint64_t rate = 0;         // with hunger: the bytes a second that the sender gets
  std::uint32_t serial = 0;
  Terms terms;
  Bytes news;

  [[nodiscard]] Bytes encode() const;
  static std::optional<Gossip> parse(ByteView message);
  bool operator==(const Gossip&) const = default;
};

// What a deferral carries: addresses to try meanwhile.
Bytes encode_advice(const std::vector<link::Address>& addresses);
std::vector<link::Address> parse_advice(ByteView advice);

}  // namespace kestrel::membership
