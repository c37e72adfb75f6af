// The wishes that a holder has had in one scope, and whether they are worth a probe.
#pragma once

#include "cast/caster.hpp"

namespace kestrel::cast {

class Demand {
 public:
  void on_wish(Time now, wire::Slot slot, link::ConnectionId from, double bar) { wishes_[{slot, from}] = {now, bar}; }
  // Another peer is casting that version.
  void on_rival(Time now, wire::Slot slot) { rival_ = slot, rival_at_ = now; }
  void remove(link::ConnectionId connection);
  void close(wire::Slot slot);

  // Those who wish for that version, if a probe is called for now. Otherwise none.
  [[nodiscard]] std::vector<link::ConnectionId> wishers(Time now, wire::Slot slot) const;
  // A cast is over. After one that never ran, it waits for longer each time.
  void on_ended(Time now, const Caster& caster);

 private:
  struct Entry {
    Time at;
    double bar;
  };

  std::map<std::pair<wire::Slot, link::ConnectionId>, Entry> wishes_;
  Time next_probe_ = kLongAgo, rival_at_ = kLongAgo;
  wire::Slot rival_ = 0;
  // Until then, a probe is called for only if the members have fallen below what the last one promised.
  Time doubted_until_ = kLongAgo;
  double promise_ = 0;
  Duration doubt_{};
};

}  // namespace kestrel::cast
