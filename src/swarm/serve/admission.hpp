// How many children this peer's uplink can feed, who gets a place, and what part of a full uplink each gets.
#pragma once

#include "net/rate/outlet.hpp"
#include "swarm/serve/child.hpp"
#include "swarm/site/caps.hpp"
#include "swarm/site/sides.hpp"

namespace kestrel::serve {

class Admission {
 public:
  // Of the children that are listening.
  struct Load {
    std::uint32_t children = 0;     // that have a place
    std::uint32_t independent = 0;  // of those
    std::vector<double> links;      // their rates, where known
    std::vector<double> uplinks;    // as they report them
    double granted = 0;             // by those, in bytes a second
    std::vector<double> claims;
    double claim_max = 0;
    // Of the carriers, which are the children that are sent a segment that the fleet lacks.
    std::vector<double> carriers_backlogs;
    double carriers_granted = 0, carriers_uplink_max = 0, carriers_loss_min = 1;
    Time first_admitted_at = kNever;

    void add(const Child& child);
  };

  explicit Admission(const site::Caps& caps) : caps_(caps) {}

  void set_caps(const site::Caps& caps) { caps_ = caps; }
  void update(Time now, const site::Sides<Load>& loads);
  [[nodiscard]] bool update_due(Time now) const;
  // While dependent peers wait for turns, the others get only a share of the places.
  void set_queue(bool any_wait) { queue_ = any_wait; }
  // Whether to take one more request. A child without a place is given one if there is room as of the last update.
  bool admit(Time now, Child& child);
  // A peer that lacks the processor time for its own download keeps only its oldest child on each side.
  void set_strained(bool strained) { strained_ = strained; }
  // One that has little processor time to spare keeps no more children than it can fill.
  void set_weak(bool weak) { weak_ = weak; }
  // The rate at which this peer can fetch what its site then requests of it, or zero.
  void set_entering(double rate) { entering_ = rate; }
  // Whether it must give up its place now, since others are waiting.
  [[nodiscard]] bool overstays(Time now, const Child& child) const;

  // Whether it would be refused a place, if it had none.
  [[nodiscard]] bool shuts_out(const Child& child) const;
  // Its part of a full uplink, where the foremost child has 1.
  [[nodiscard]] double weight(const Child& child) const;

  rate::Outlet& outlet(bool near) { return sides_[near].outlet; }
  [[nodiscard]] const rate::Outlet& outlet(bool near) const { return sides_[near].outlet; }
  // Whether it has no free place.
  [[nodiscard]] bool busy(bool near) const { return sides_[near].full; }
  // The same, but a place that has only just come free does not count.
  [[nodiscard]] bool is_sought_after(bool near) const {
    return busy(near) || updated_at_ - sides_[near].refused_at < 2s;
  }
  // Whether the uplink is too thin for its children, and enough of them want first copies to fill it.
  [[nodiscard]] bool is_scarce(bool near) const { return sides_[near].scarce; }
  [[nodiscard]] bool saturated(bool near) const { return sides_[near].outlet.saturated(); }
  [[nodiscard]] double capacity(bool near) const { return sides_[near].outlet.capacity(); }
  [[nodiscard]] bool has_met_limit(bool near) const { return !sides_[near].outlet.starting(); }
  // The budget, or the cap if that is less.
  [[nodiscard]] double usable_rate(bool near) const;
  // What one more child would get.
  [[nodiscard]] double child_rate(bool near) const;
  [[nodiscard]] std::uint32_t children() const { return sides_.far.load.children + sides_.near.load.children; }
  [[nodiscard]] double through() const {
    return sides_.far.outlet.through(updated_at_) + sides_.near.outlet.through(updated_at_);
  }
  // Less what is lost on the way.
  [[nodiscard]] double delivered() const {
    return sides_.far.outlet.delivered(updated_at_) + sides_.near.outlet.delivered(updated_at_);
  }

 private:
  struct Side {
    rate::Outlet outlet;
    Load load;
    bool full = false, scarce = false;
    double places = 1;
    double bar = 0;       // the weakest claim: of a few children, or of those that would fill the places
    double carriers = 0;  // whose work will last a while
    Time scarce_at = kLongAgo;
    Time refused_at = kLongAgo;
    Time awaited_at = kLongAgo;  // it refused a child that the carriers will not feed
  };

  // Whether children wait for the budget, or for the cap.
  [[nodiscard]] bool is_limiting(bool near) const;
  [[nodiscard]] bool has_had(Duration tenure, Time now, const Child& child) const;
  [[nodiscard]] bool keeps_place(Time now, const Child& child) const;
  [[nodiscard]] bool is_poor_carrier(const Child& child) const;

  site::Caps caps_;
  site::Sides<Side> sides_;
  bool queue_ = false;
  Time updated_at_ = kLongAgo;
  double entering_ = 0;
  double affordable_ = 0;  // children, as far as the processor goes
  bool strained_ = false, weak_ = false;
};

}  // namespace kestrel::serve
