// Measures the local path to a member: a few full packets leave at once, and it says how many came and at what rate.
//
// Without that, a wired box that nobody has fetched from yet looks no better than a laptop on weak Wi-Fi, and a gateway
// that hears badly looks like a slow link.
#pragma once

#include "swarm/wire/neighbour.hpp"
#include "swarm/wire/site_message.hpp"

namespace kestrel::site {

class Probes {
 public:
  static constexpr int kLongPackets = 16;
  static constexpr Duration kLasts = 500ms;  // answers that come later are not counted
  // Both are zero unless two packets came.
  struct Result {
    double rate = 0;   // bytes a second
    double share = 0;  // of the packets
  };

  // Replaces the last probe.
  void send(Time now, wire::Neighbour& member, int packets);
  // Has that member send one, so that this peer can time its own downlink.
  void ask(Time now, wire::Neighbour& member);
  // Another member's probe, or an answer to this peer's.
  void on_message(Time now, wire::Neighbour& from, const wire::ProbeMessage& message);

  [[nodiscard]] bool running(Time now) const { return now - sent_at_ < kLasts; }
  [[nodiscard]] const Result& result() const { return result_; }
  // The rate of the one that was asked for, or zero.
  [[nodiscard]] double inbound() const { return inbound_; }

 private:
  // Of another member's probe.
  struct Arrivals {
    link::ConnectionId connection;
    std::uint8_t first_index;
    Time first_at;
    std::uint8_t packets = 1;
  };

  link::ConnectionId sent_to_{};
  Time sent_at_ = kLongAgo, asked_at_ = kLongAgo;  // the second by another member
  int packets_sent_ = 0;
  Result result_;
  double inbound_ = 0;
  std::vector<Arrivals> arrivals_;
};

}  // namespace kestrel::site
