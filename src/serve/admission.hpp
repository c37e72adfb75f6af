// How many children this peer's uplink can feed, and who gets a place.
#pragma once

#include "rate/outlet.hpp"
#include "serve/child.hpp"
#include "site/caps.hpp"
#include "site/sides.hpp"

namespace kestrel::serve {

class Admission {
 public:
  // Of the children that are listening.
  struct Load {
    std::uint32_t children = 0;  // that have a place
    double granted = 0;          // by those, in bytes a second

    void add(const Child& child);
  };

  explicit Admission(const site::Caps& caps) : caps_(caps) {}

  void update(Time now, const site::Sides<Load>& loads);
  [[nodiscard]] bool update_due(Time now) const;
  // Whether to take one more request. A child without a place is given one if there is room as of the last update.
  bool admit(Time now, Child& child);

  rate::Outlet& outlet(bool near) { return sides_[near].outlet; }
  // Whether it would refuse one more child.
  [[nodiscard]] bool busy(bool near) const { return sides_[near].full; }
  [[nodiscard]] bool saturated(bool near) const { return sides_[near].outlet.saturated(); }
  [[nodiscard]] double capacity(bool near) const { return sides_[near].outlet.capacity(); }
  [[nodiscard]] bool has_met_limit(bool near) const { return !sides_[near].outlet.starting(); }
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
    bool full = false;
    Time refused_at = kLongAgo;
  };

  [[nodiscard]] double usable_rate(bool near) const;

  site::Caps caps_;
  site::Sides<Side> sides_;
  Time updated_at_ = kLongAgo;
};

}  // namespace kestrel::serve
