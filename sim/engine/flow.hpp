// A bulk transfer that competes with the fleet for a link. It follows TCP Reno: slow start, one more packet in each
// round trip, and half as many after a loss. Lost packets are not sent again, since only its rate matters.
#pragma once

#include "sim/engine/network.hpp"

namespace kestrel::sim {

class Flow {
 public:
  Flow(std::uint32_t index, const FlowSpec& spec, Network& network) : index_(index), spec_(spec), network_(network) {}

  void start(Time at) { timeout_at_ = at; }
  [[nodiscard]] Time next() const { return timeout_at_; }
  void on_timeout(Time now);
  void on_acknowledged(Time now, const Datagram::FlowMark& mark);
  // What the receiving host does with a packet.
  static void acknowledge(Time now, const Datagram& packet, Network& network);

  [[nodiscard]] std::uint32_t index() const { return index_; }
  [[nodiscard]] std::uint64_t delivered_bytes() const { return delivered_bytes_; }

 private:
  void fill_window(Time now);

  std::uint32_t index_;
  FlowSpec spec_;
  Network& network_;
  double window_ = 10, threshold_ = 1e9;
  std::uint32_t sent_ = 0, settled_ = 0;  // those between the two are in flight
  std::uint32_t recovered_at_ = 0;        // losses before this packet have been paid for
  std::uint64_t delivered_bytes_ = 0;
  Duration rtt_ = 400ms;
  Time timeout_at_ = kNever;
};

}  // namespace kestrel::sim
