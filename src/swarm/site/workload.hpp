// Tells when a site is limited by its gateway's own uplink, and not by the link that its members share.
//
// A gateway passes on all that it fetches twice: to its site, and to other sites in return. Once that takes much of its
// uplink, deputies must help. Only what has really arrived counts, since time slots and policers let a batch through a
// thin link at any rate.
#pragma once

#include "swarm/site/policy.hpp"
#include "swarm/site/sides.hpp"
#include "swarm/wire/site_message.hpp"

namespace kestrel::site {

class Workload {
 public:
  struct Reading {
    Sides<std::uint64_t> useful;  // the packets that have come so far
    double uplink;                // the rate at which this peer's batches reach members, or zero
    double loss;                  // the share of packets
    Sides<double> served;         // the bytes that others have had of this peer so far
    wire::Help given;             // to the present gateway
    InCast cast;
    bool cast_waits;  // its own cast has more to send, and may share a link with what it serves
  };

  void review(const Reading& reading, double elapsed);
  // What this peer would need as the gateway.
  [[nodiscard]] wire::Help help() const { return help_; }
  [[nodiscard]] double uplink() const { return uplink_; }

 private:
  [[nodiscard]] wire::Help help_for_unicast(const Reading& reading) const;
  [[nodiscard]] wire::Help help_for_cast(const Reading& reading) const;

  double uplink_ = 0, cast_waits_ = 0;
  double seconds_per_byte_ = 0, timed_ = 0;  // a running mean, and how far that has got from zero
  Sides<double> serving_, served_, intake_;
  Sides<std::uint64_t> useful_;
  wire::Help help_ = wire::Help::none;
};

}  // namespace kestrel::site
