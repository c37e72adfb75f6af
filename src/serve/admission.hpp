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
    rate::Outlet::Flows flows;
    std::uint32_t children = 0;  // that have a place
    double granted = 0;          // by those, in bytes a second

    void add(const Child& child);
  };

  explicit Admission(const site::Caps& caps) : caps_(caps) {}

  // Also has the outlets renew their rates, if that is due.
  void update(Time now, const site::Sides<Load>& loads);
  [[nodiscard]] bool update_due(Time now) const;
  // Whether to take one more request. A child without a place is given one if there is room as of the last update.
  bool admit(Time now, Child& child);

  rate::Outlet& outlet(bool near) { return sides_[near].outlet; }
  // Whether it would refuse one more child.
  [[nodiscard]] bool busy(bool near) const { return sides_[near].full; }
  [[nodiscard]] bool saturated(bool near) const { return sides_[near].outlet.saturated(); }
  [[nodiscard]] double capacity(bool near) const { return sides_[near].outlet.budget().capacity(); }
  [[nodiscard]] bool has_met_limit(bool near) const { return !sides_[near].outlet.budget().starting(); }
  // What one more child would get.
  [[nodiscard]] double child_rate(bool near) const;
  [[nodiscard]] std::uint32_t children() const { return sides_.far.load.children + sides_.near.load.children; }
  [[nodiscard]] double through() const { return sides_.far.load.flows.through + sides_.near.load.flows.through; }
  // Less what is lost on the way.
  [[nodiscard]] double delivered() const {
    return through() - sides_.far.load.flows.loss_times_through - sides_.near.load.flows.loss_times_through;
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
