// The capacity bound: the time that the network's tightest cut needs, with nothing allowed for headers or delay.
// sim/links.md lists the cuts.
#pragma once

#include "sim/engine/airtime.hpp"
#include "sim/engine/scenario.hpp"

namespace kestrel::sim {

struct Bound {
  double seconds = 0;
  std::string_view cut;

  // Keeps the longer.
  void raise(const Bound& other) { *this = other.seconds > seconds ? other : *this; }
};

// Bytes that only `holders` have at `from_s`, and that every finisher needs.
struct Cargo {
  std::uint64_t bytes = 0;
  std::vector<std::uint32_t> holders;
  double from_s = 0;
};

// A link that events change is granted its best values throughout.
class Bounds {
 public:
  Bounds(const Scenario& scenario, Cargo cargo);

  [[nodiscard]] Bound fleet() const { return fleet_; }
  // What one finisher's own path allows: the cuts that one copy must pass, and its share of a medium.
  [[nodiscard]] Bound own(std::uint32_t peer) const { return own_[peer]; }

 private:
  // Uplinks that work side by side.
  struct Supply {
    double mbit = 0;
    double head_start_s = 0;  // that a policer's first bucket gives

    void add(const LinkSpec& link, double useful_share = 1);
  };
  // The chance that a packet which is sent to some hosts reaches one of them.
  struct Audience {
    double best = 0, all_miss = 1;

    void add(double survival);
    [[nodiscard]] double chance(bool by_multicast) const { return by_multicast ? 1 - all_miss : best; }
  };
  struct Place {
    LinkSpec link;
    std::vector<std::uint32_t> hosts;  // directly in it, without bystanders
    std::uint32_t chain_place = 0;
    // These count the sites inside it too.
    bool holds = false, waits = false;  // it has a holder; a finisher
    Audience audience;                  // those who do not hold
    double holders_mbit = 0;            // that can leave it
  };

  void survey_sites();
  void bound_each_peer();
  void bound_many_copies();
  [[nodiscard]] Bound sources_bound() const;
  [[nodiscard]] Bound way_in_bound(std::uint32_t site) const;
  [[nodiscard]] Bound medium_bound(std::uint32_t peer, std::map<double, double>& airtimes) const;
  [[nodiscard]] Channel channel_of(std::uint32_t site) const;
  [[nodiscard]] Supply supply_from_region(std::optional<std::uint32_t> region) const;
  // The best chance that a packet on the site's downlink reaches a host that lacks it.
  [[nodiscard]] double entry_chance(std::uint32_t site) const;
  [[nodiscard]] bool can_feed(std::uint32_t other, std::uint32_t site) const;
  [[nodiscard]] double seconds(const Supply& supply, double copies = 1) const;
  [[nodiscard]] double downlink_seconds(const LinkSpec& link, const Recording& recording, double chance,
                                        double from_s) const;
  [[nodiscard]] bool routed() const { return scenario_.multicast == Multicast::routed; }

  const Scenario& scenario_;
  Cargo cargo_;
  double cargo_mbit_;
  std::vector<LinkSpec> hosts_;
  std::vector<bool> holds_, finishes_;
  std::vector<Place> sites_;
  std::vector<Bound> own_;
  Bound fleet_;
};

}  // namespace kestrel::sim
