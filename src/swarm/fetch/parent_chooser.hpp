// Chooses how many parents to have on one side of the site's link, and which.
#pragma once

#include <functional>

#include "net/rate/intake.hpp"
#include "swarm/fetch/parent.hpp"

namespace kestrel::fetch {

class ParentChooser {
 public:
  struct View {
    const Parents& parents;
    const rate::Intake& intake;  // of this side
    double link_rate;
    bool in_site;   // some neighbours are near
    bool indexing;  // busy neighbours then count too, since they still serve the top page
    std::function<bool(const Parent&)> holds_all;  // that this peer wants
    link::Way uplink = 0;                          // only its parents are chosen among
  };
  struct Choice {
    std::vector<link::ConnectionId> kept;  // parents that may be given more, the best first. Others run out of work
    std::vector<link::ConnectionId> idle;  // neighbours that could become parents
    std::size_t recruits = 0;              // how many of those should
    std::vector<link::ConnectionId> siblings, idle_siblings;  // the same for those, if this peer swaps with them
    std::size_t sibling_recruits = 0;
  };

  explicit ParentChooser(bool near) : near_(near) {}

  // Call once a round.
  Choice choose(Time now, const View& view);
  // When this side last carried nearly all of its budget.
  [[nodiscard]] Time full_at() const { return full_at_; }

 private:
  struct Survey {
    Choice choice;
    std::size_t parents = 0;  // resting ones too
    double supply = 0;        // the rate promised by the complete holders that deliver, or are about to
    Duration closest_supplier = 10s, closest_with_room = 10s;  // round trips to one of those, and to one with room
    Duration closest = 10s;                                    // round trip to one that has something
  };

  void watch(Time now, const rate::Intake& intake);
  void try_best_holder(Time now, const View& view, Survey& found,
                       const std::function<bool(link::ConnectionId)>& is_poor);
  void set_siblings_apart(Time now, const View& view, Survey& found);
  [[nodiscard]] Survey survey(Time now, const View& view) const;
  [[nodiscard]] std::size_t count_recruits(Time now, const View& view, const Survey& found) const;

  bool near_;
  Time recruited_at_ = kLongAgo, had_room_at_ = kLongAgo, sated_at_ = kLongAgo, full_at_ = kLongAgo;
  Time tried_at_ = kLongAgo;
  Time squeezed_since_ = kNever, shared_at_ = kLongAgo;
};

// A random order that leans towards short round trips and those who have not let this peer down.
std::vector<link::ConnectionId> recruiting_order(std::span<const link::ConnectionId> idle, const Parents& parents,
                                                 Random& random);

}  // namespace kestrel::fetch
