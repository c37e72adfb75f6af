// Finds the relays on this peer's way to a version's source, so that each link on that way carries one copy.
//
// Every peer says how far it is from the source. A neighbour is a relay if the way through it is hardly longer than the
// direct one. Nothing is fetched from beyond a relay, unless that would be clearly faster. Nor is anything
// fetched from further away than the sources while those fill this peer's way in. See docs/internals/formats/hops.md.
#pragma once

#include "swarm/assemble/assembly.hpp"
#include "swarm/fetch/downlink.hpp"
#include "swarm/fetch/requests.hpp"

namespace kestrel::fetch {

class Hops {
 public:
  struct View {
    const assemble::Assembly& assembly;
    Parents& parents;
    Requests& requests;
    const Downlink& downlink;
    bool goes_outside;  // it may fetch from outside its site
    double own_limit;   // the rate to which its cap, disk or processor holds it
  };

  // Sets the role of each neighbour's offer, and ends requests of those beyond a relay. Call in each round.
  void review(Time now, const View& view);
  // Whether it is a live relay or a source with room, so that more neighbours further away would not help.
  static bool supplies(Time now, const Parent& parent, const Offer& offer);
  // A source has been met at that round trip.
  void on_source(double delay) { own_.delay = std::min(own_.delay, delay); }
  // What to tell the neighbours. It changes only by steps that matter.
  [[nodiscard]] wire::Way way(const assemble::Assembly& assembly) const;

 private:
  // A neighbour that has the version.
  struct Holder {
    Parent* parent;
    Offer* offer;
  };
  using Holders = std::vector<Holder>;
  // The holders whose data would join the way before a relay's place on it, at that place, and after it.
  struct Branches {
    Holders beyond, beside, behind;
  };
  // What distance is measured by. Both add up along a path.
  enum class Measure { delay, loss };

  void measure_distances(const Holders& holders);
  [[nodiscard]] bool is_on_way(const Holder& holder, const Holders& all, Measure measure) const;
  // Nothing unless the holder is on the way.
  [[nodiscard]] std::optional<Branches> branches_at(const Holder& relay, const Holders& all) const;
  void weigh(Time now, double elapsed, const View& view, const Holder& holder, const Holders& all) const;
  void watch(Time now, double elapsed, const View& view, const Holder& relay, const Holders& past) const;
  [[nodiscard]] bool serves(Time now, const Holder& relay, const Holders& past) const;
  void watch_way_in(Time now, double elapsed, const Holders& holders);
  void place_the_rest(const Holders& holders);
  static void spare_equals(const Holders& holders);
  void scout(Time now, const View& view, const Holders& holders);
  [[nodiscard]] bool is_upstream(const Holder& holder) const;
  [[nodiscard]] Duration patience() const;
  void publish(const View& view, const Holders& holders);

  wire::Way own_, way_;      // as measured, and as told
  double full_seconds_ = 0;  // in which the sources have filled this peer's way in, less those in which they have not
  Time began_at_ = kNever;
  Time reviewed_at_ = kLongAgo, relayed_since_ = kNever;
  Time scouted_at_ = kLongAgo;
  Duration scout_gap_{};
  double scouted_from_ = 0;  // the packets that had come over that path before
};

}  // namespace kestrel::fetch
