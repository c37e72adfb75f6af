// Shows this peer's neighbours that it shares their LAN, where their round trips leave that in doubt.
//
// Peers that take each other for outsiders each fetch a copy, and so keep their channel too full to find out better.
#pragma once

#include "cast/peer.hpp"

namespace kestrel::cast {

class Presence {
 public:
  explicit Presence(const Peer& peer) : peer_(peer) {}

  // Each call that it hears on the LAN puts its own off, so a crowd sends no more than a few peers would.
  void on_call(Time now, const Call& call);
  // Call often.
  void review(Time now);

 private:
  const Peer& peer_;
  Time due_ = kLongAgo, quiet_until_ = kLongAgo;
  Duration gap_{};
};

}  // namespace kestrel::cast
