// Decides when this peer is in the LAN's group.
//
// A peer that neither lacks nor casts anything stays out, and is not woken by it. So does one with --down, until a
// holder has said that its cast keeps under that: a switch goes on sending a group for seconds after a peer has left.
#pragma once

#include "swarm/cast/peer.hpp"

namespace kestrel::cast {

class Tuner {
 public:
  explicit Tuner(const Peer& peer) : peer_(peer) {}

  // From a holder on the LAN.
  void on_outlook(Time now, const Outlook& outlook);
  // Call often while it is listening, or either holds.
  void review(Time now, bool lacks, bool bids);

  [[nodiscard]] bool listening() const { return listening_; }
  // Whether --down keeps it from a cast.
  [[nodiscard]] bool is_capped(Time now) const;

 private:
  const Peer& peer_;
  bool listening_ = false, fits_ = false;
  Time told_at_ = kLongAgo;
};

}  // namespace kestrel::cast
