// Notices when unicast does not keep up with what one side holds, and asks a holder there for a cast.
//
// All members prefer the same holder, which is all the election that a caster needs.
#pragma once

#include "assemble/assembly.hpp"
#include "cast/member.hpp"
#include "fetch/parent.hpp"
#include "site/site.hpp"

namespace kestrel::cast {

class Wishes {
 public:
  Wishes(Scope scope, const fetch::Parents& neighbours, const site::Site& site, Random& random, Outputs& outputs)
      : scope_(scope), neighbours_(neighbours), site_(site), random_(random), outputs_(outputs) {}

  // Call often while anything is wanted, and first in each round. `useful` is the packets that unicast has brought.
  void measure(Time now, std::uint64_t useful);
  // In its place while unicast is held back.
  void skip(Time now, std::uint64_t useful) { measured_at_ = now, useful_ = useful; }
  // Then call one of these for each version that is wanted.
  // This returns the round trip to the holder if it has just sent a first wish.
  std::optional<Duration> consider(Time now, const assemble::Assembly& assembly);
  void on_followed(Time now, wire::Slot slot);

  void close(wire::Slot slot) { series_.erase(slot); }
  // A caster has fallen silent, so others go before it until it is heard from again.
  void on_silent(Time now, const link::PeerId& caster) { silent_ = caster, silent_at_ = now; }
  [[nodiscard]] Unicast unicast(Time now) const;

 private:
  // The wishes for one version.
  struct Series {
    Time behind_since, due;
    int sent = 0;
  };
  struct Holder {
    const fetch::Parent* parent;
    const fetch::Offer* offer;
  };

  // The best first.
  [[nodiscard]] std::vector<Holder> holders(const assemble::Assembly& assembly) const;
  [[nodiscard]] bool is_behind(const assemble::Assembly& assembly, const fetch::Offer& offer) const;
  [[nodiscard]] bool is_proven(Time now) const;
  // For how long unicast has had work enough to show what it can do.
  [[nodiscard]] double seconds_tested(Time now) const;

  Scope scope_;
  const fetch::Parents& neighbours_;
  const site::Site& site_;
  Random& random_;
  Outputs& outputs_;
  std::map<wire::Slot, Series> series_;
  std::uint64_t useful_ = 0;
  double goodput_ = 0;
  Time measured_at_ = kLongAgo, followed_at_ = kLongAgo;
  Unicast before_cast_;
  link::PeerId silent_{};
  Time silent_at_ = kLongAgo;
};

}  // namespace kestrel::cast
