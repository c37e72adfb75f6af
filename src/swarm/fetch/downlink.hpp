// Measures what arrives on each side of the site's link, and shares the downlink out among the parents as grants.
#pragma once

#include <map>

#include "net/rate/guard.hpp"
#include "net/rate/intake.hpp"
#include "swarm/fetch/link_rate.hpp"
#include "swarm/fetch/parent.hpp"
#include "swarm/site/caps.hpp"
#include "swarm/site/sides.hpp"

namespace kestrel::fetch {

// What TCP sends back for a datagram that comes by a stream, at most.
constexpr double kAcknowledgmentBytes = 72;

class Downlink {
 public:
  explicit Downlink(const site::Caps& caps) : caps_(caps) {}

  void set_caps(const site::Caps& caps) { caps_ = caps; }
  // The most that this peer can read, of both sides together.
  void set_readable(double rate) { readable_ = rate; }
  // As in rate::Intake. A gateway's way in is its own.
  void set_crowd(std::size_t mates, bool gateway) {
    intakes_.near.set_crowd(mates);
    intakes_.far.set_crowd(gateway ? 0 : mates);
  }
  // `awaited` says that the peer lacks something.
  void on_datagram(Time now, std::size_t bytes, bool of_cast, bool awaited);
  // For each packet, whether or not it is still wanted.
  void on_arrival(Time now, Parent& parent, const wire::DataHeader& header, std::uint32_t packet_bytes);
  void on_report(bool near, std::uint32_t packet_bytes);
  void on_useful_packet(Time now, bool near) { gained_at_[near] = now; }
  void update_grants(Time now, Parents& parents);

  [[nodiscard]] const rate::Intake& intake(bool near) const { return intakes_[near]; }
  [[nodiscard]] const rate::Intake& intake(bool near, link::Way uplink) const {
    const auto found = uplinks_[near].find(uplink);
    return found == uplinks_[near].end() ? intakes_[near] : found->second;
  }
  [[nodiscard]] double through() const { return intake(true).through() + intake(false).through(); }
  [[nodiscard]] double cap() const { return caps_.down; }
  [[nodiscard]] bool caps_site() const { return caps_.down != rate::kUnlimited && !caps_.exempt_site; }
  [[nodiscard]] const LinkRate& link_rate() const { return link_rate_; }
  // What the link can carry, or may. A cap that exempts the site must not slow the meeting of that.
  [[nodiscard]] double usable_rate() const {
    return std::min(link_rate_.proven(), caps_.exempt_site ? rate::kUnlimited : caps_.down);
  }
  // Of the busier side.
  [[nodiscard]] rate::Loss loss() const { return intake(intake(true).through() > intake(false).through()).loss(); }
  // The latest useful packet.
  [[nodiscard]] Time gained_at(bool near) const { return gained_at_[near]; }
  [[nodiscard]] std::uint64_t bytes_received() const { return bytes_received_; }

 private:
  // Grants what has a bottleneck of its own, over streams and other uplinks.
  void update_beside(Time now, double elapsed, Parents& parents, bool near, double cap);

  site::Caps caps_;
  site::Sides<rate::Intake> intakes_;
  site::Sides<std::map<link::Way, rate::Intake>> uplinks_;  // besides the usual one
  LinkRate link_rate_;
  rate::Guard guard_;
  site::Sides<Time> gained_at_{kLongAgo, kLongAgo};
  std::uint64_t bytes_received_ = 0;
  double other_bytes_ = 0, other_rate_ = 0;  // that count against the cap, besides data. The rate is before loss
  double unused_seconds_ = 0;                // of the cap
  double readable_ = rate::kUnlimited;
  Time updated_at_ = kLongAgo;
};

}  // namespace kestrel::fetch
