// Chooses how many parents to have on one side of the site's link, and which.
#pragma once

#include "rate/intake.hpp"
#include "swarm/site.hpp"

namespace kestrel::swarm {

class Selector {
 public:
  struct Choice {
    std::vector<Neighbour*> kept;  // parents that may be given more, the best first. Others run out of work
    std::vector<Neighbour*> idle;  // neighbours that could become parents
    std::size_t recruits = 0;      // how many of those should
  };

  Selector(State& state, const Site& site, const rate::Intake& intake, bool near)
      : state_(state), site_(site), intake_(intake), near_(near) {}

  // Call once a round. While `indexing`, busy neighbours count too, since they still serve the top page.
  Choice choose(Time now, bool indexing);
  // Orders them at random, leaning towards short round trips and those who have not let this peer down.
  void shuffle(std::vector<Neighbour*>& idle);

  // When this side last carried nearly all of its budget.
  [[nodiscard]] Time full_at() const { return full_at_; }

 private:
  struct Survey {
    Choice choice;
    std::size_t parents = 0;  // resting ones too
    Duration closest = 10s;   // round trip to one that has something
  };

  void watch_intake(Time now);
  Survey survey(Time now, bool indexing);
  [[nodiscard]] std::size_t parents_wanted() const;
  [[nodiscard]] std::size_t count_recruits(Time now, const Survey& found) const;

  State& state_;
  const Site& site_;
  const rate::Intake& intake_;
  bool near_;
  Time recruited_at_ = kLongAgo, had_room_at_ = kLongAgo, sated_at_ = kLongAgo, full_at_ = kLongAgo;
};

}  // namespace kestrel::swarm
