// Decides when a member fetches new segments beside the gateway, and whether that has shown it to be a better way in.
//
// A gateway cannot tell a slow link from its own bad hearing, or from a holder that only another member can reach. That
// shows only when another member tries. Each claims what it fetches, so nothing crosses the link twice.
#pragma once

#include "core/base/time.hpp"
#include "swarm/site/sides.hpp"

namespace kestrel::site {

class Challenges {
 public:
  struct Reading {
    Sides<double> intake;  // the rates at which useful packets come from each side
    double uplink;         // the rate at which this peer could feed the site, by its uplink and its cap
    Duration patience;     // how long a rate takes to settle

    [[nodiscard]] double total() const { return intake.far + intake.near; }
  };
  enum class Due { no, if_suspect, yes };
  enum class Result { none, lost, won };

  // There is a new gateway, or a new transfer.
  void restart(Time now);
  // Whether it is time to put the gateway to the test: ever more seldom, and afresh when it has slowed down. Two that
  // fetch at once crowd the link, so the first times need a reason.
  Due due(Time now, const Reading& reading);
  void start(Time now, const Reading& reading);
  // Ends a challenge whose time is up.
  Result review(Time now, const Reading& reading);

  [[nodiscard]] bool running() const { return ends_at_ != kNever; }
  // Whether a member with this uplink could feed the site clearly faster than it is fed.
  [[nodiscard]] static bool could_win(const Reading& reading);

 private:
  Time looked_at_ = kLongAgo, ends_at_ = kNever;
  std::uint64_t looks_ = 0, due_after_looks_ = 1;  // it looks once in each patience
  double best_seen_ = 0, before_ = 0;              // totals
};

}  // namespace kestrel::site
