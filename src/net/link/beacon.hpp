// LAN discovery without I/O: what to broadcast, when, and what others' broadcasts mean. See
// docs/internals/formats/link.md.
#pragma once

#include <optional>

#include <functional>
#include "core/base/random.hpp"
#include "core/base/time.hpp"

#include "core/crypto/hash.hpp"
#include "core/crypto/signature.hpp"
#include "net/link/address.hpp"

namespace kestrel::link {

// A peer that has just joined a LAN announces itself several times. Others then take turns, and each skips its turn
// if it has heard enough of them (as in Trickle, RFC 6206), so a large LAN is as quiet as a small one.
class Beacons {
 public:
  Beacons(const crypto::Secret& fleet_secret, std::uint64_t seed);

  // Call at the start, and whenever this machine's addresses change.
  void restart(Time now);
  // Whether to send beacons now.
  bool poll(Time now);
  [[nodiscard]] Time due() const { return due_; }
  // A beacon that says that this peer listens at `own`. With `usual`, it is only for those on other networks than that.
  [[nodiscard]] Bytes make(const Address& own, const std::optional<Address>& usual = {}) const;
  // Where another member of the fleet listens, if that is what the datagram says.
  std::optional<Address> receive(Time now, ByteView datagram,
                                 const std::function<bool(const Address&)>& is_on_own_network = {});

 private:
  [[nodiscard]] Duration within(Duration limit);

  crypto::Secret key_;
  Random random_;
  std::uint64_t sender_;  // tells its own beacons from others'
  Time due_ = kNever, prompted_at_ = kLongAgo;
  unsigned sent_ = 0;   // since the restart
  unsigned heard_ = 0;  // since its last turn
};

}  // namespace kestrel::link
