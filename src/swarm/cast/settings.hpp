// What the program around a peer sees of casts.
#pragma once

#include <optional>

#include "net/link/address.hpp"
#include "net/link/burst.hpp"

namespace kestrel::cast {

// How far a cast goes: one hop, or wherever the operator's network routes its group.
enum class Scope : std::uint8_t { lan, routed };
inline constexpr std::array kScopes{Scope::lan, Scope::routed};

struct Settings {
  bool lan = true;
  std::optional<link::Address> group;    // that goes beyond the LAN
  double broadcast_bits_per_second = 0;  // to that group. Zero is none
  std::uint16_t port = 0;                // this peer's own, for members to report to
};

// This peer's part in casts of one version.
enum class Part : std::uint8_t { none, member, caster };

// Why there is no cast.
enum class Obstacle : std::uint8_t {
  none,
  unheard,   // a holder sends to the group, and that does not arrive
  alone,     // nobody else who hears the holder lacks the version
  slower,    // than a copy for each
  needless,  // unicast keeps up, or each machine has a link of its own
  capped,    // it is faster than this peer's --down
  spoilt,    // a cast has brought forged data
};

// Of one version, in this process.
struct Tally {
  Part part = Part::none;
  Obstacle obstacle = Obstacle::none;
  std::uint32_t members = 0;             // of the casts that this peer sends
  std::uint64_t received = 0, sent = 0;  // packets of segments
  std::uint64_t recoded = 0;             // of those received
  std::optional<double> loss;            // of a cast that this peer follows
};

using NetworkId = std::uint64_t;

// Where a cast's datagrams leave and arrive. The default has no multicast.
class Medium {
 public:
  virtual ~Medium() = default;
  // To the scope's group, on the network by which `towards` is reached.
  virtual void multicast(Scope /*scope*/, const link::Address& /*towards*/, ByteView /*datagram*/) {}
  // The same for packets of data. They must be made before it returns.
  virtual void multicast_data(Scope scope, const link::Address& towards, const link::Burst& datagrams) {
    datagrams.for_each([&](ByteView datagram) { multicast(scope, towards, datagram); });
  }
  // Whether this peer must hear the LAN's group from now on, on all its networks.
  virtual void listen(bool /*on*/) {}
  // The same for the addresses that this machine reaches by one interface.
  virtual NetworkId network_of(const link::Address& /*address*/) { return 0; }
};

}  // namespace kestrel::cast
