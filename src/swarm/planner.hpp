// Keeps the downlink full: keeps enough asked of each parent to last until the next round trip.
//
// The Selector says whom to ask, and a Picker what to ask for.
#pragma once

#include "swarm/picker.hpp"
#include "swarm/receiver.hpp"
#include "swarm/selector.hpp"

namespace kestrel::swarm {

class Planner {
 public:
  Planner(State& state, Gatherer& gatherer, Receiver& receiver, Trust& trust, Site& site)
      : state_(state), gatherer_(gatherer), receiver_(receiver), trust_(trust), site_(site) {}

  // One round: ends the orders that are over, places new ones, and renews the grants.
  void plan(Time now);

 private:
  // What a parent may be given, from the most wanted down.
  enum class Work { whole, unfinished, straggler };
  static constexpr std::array kWorks{Work::whole, Work::unfinished, Work::straggler};

  void prepare(Time now, Transfer& transfer);
  [[nodiscard]] bool is_ending(const Transfer& transfer) const;
  [[nodiscard]] bool is_behind_site(Time now, Picker& picker) const;
  void plan_side(Time now, bool near);
  void top_up(Time now, Neighbour& parent);
  void recruit(Time now, std::span<Neighbour* const> idle, std::size_t count);
  [[nodiscard]] bool needs_work(Neighbour& parent) const;
  // Places one order of that kind. Returns whether there was any to place.
  bool give(Time now, Neighbour& parent, Work work);
  std::optional<Pick> pick(Time now, Picker& picker, Neighbour& parent, Offer& offer, Work work);
  void foretell(Picker& picker, const Neighbour& parent, const Piece& piece) const;

  State& state_;
  Gatherer& gatherer_;
  Receiver& receiver_;
  Trust& trust_;
  Site& site_;
  Sides<Selector> selectors_{.far{state_, site_, receiver_.intake(false), false},
                             .near{state_, site_, receiver_.intake(true), true}};
  Gatherer::Room room_;          // as of the latest round or the latest piece opened
  std::vector<Picker> pickers_;  // of this round
  bool helped_ = false;          // in this round, a piece got a further parent
};

}  // namespace kestrel::swarm
