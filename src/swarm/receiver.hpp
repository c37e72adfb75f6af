// Takes what parents send back: data, refusals, or nothing at all.
#pragma once

#include "rate/intake.hpp"
#include "swarm/gatherer.hpp"
#include "swarm/sides.hpp"

namespace kestrel::swarm {

class Receiver {
 public:
  enum class Outcome { nothing, gained, orders_changed };

  Receiver(State& state, Gatherer& gatherer) : state_(state), gatherer_(gatherer) {}

  Outcome on_data(Time now, Neighbour& parent, ByteView message);
  void on_refusal(Time now, Neighbour& parent, const RefuseNote& refusal);
  // Ends the orders that are finished or that get nowhere.
  void review(Time now, Neighbour& parent);
  // Measures the flows and shares out the downlink.
  void update_grants(Time now);

  [[nodiscard]] const rate::Intake& intake(bool near) const { return intakes_[near]; }
  [[nodiscard]] double through() const { return intake(true).through() + intake(false).through(); }
  [[nodiscard]] rate::Loss loss() const { return intake(intake(true).through() > intake(false).through()).loss(); }

 private:
  // Tells rate control of an arrival, whether or not its packet is still wanted.
  void meter(Time now, Neighbour& parent, const Transfer& transfer, const DataHeader& header,
             std::size_t message_bytes);
  // What follows the header. Valid until the next call. A malformed packet fits no decoder.
  code::PacketView read_packet(Reader& in, const DataHeader& header, const code::Layout& layout, std::uint64_t salt);
  // Returns whether the packet was useful, and credits the parent if so.
  bool gather(Time now, Neighbour& parent, Transfer& transfer, Piece& piece, const DataHeader& header,
              code::PacketView packet);

  // Whether to end an order of a parent that does not hold its blob yet.
  bool stops_following(Time now, Neighbour& parent, const Offer& offer, const Order& order);
  // Ends all orders of a parent that owes so many packets and has long been silent.
  void check_for_stall(Time now, Neighbour& parent, double owed);
  void count_failures(Time now, Neighbour& parent);
  // Gives it no orders for a while, four times as long for each recent failing.
  void rest(Time now, Neighbour& parent, bool broke_claim);

  State& state_;
  Gatherer& gatherer_;
  Sides<rate::Intake> intakes_;
  Sides<Time> gained_at_{kLongAgo, kLongAgo};  // the latest useful packet
  Bytes coefficients_;
};

}  // namespace kestrel::swarm
