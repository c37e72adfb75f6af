// The keys that a watcher has heard run at the same time as another of the same name. A branch lists a key for a while
// after it has gone, so a machine that is wiped under a watch is listed beside its own past.
#pragma once

#include <functional>

#include "census/card.hpp"

namespace kestrel::census {

class Namesakes {
 public:
  void list(Time now, const Card& card);
  // `all_heard` is as for Roster::roll_call.
  void end_roll_call(Time now, bool all_heard, const std::function<Time(const link::PeerId&)>& heard_at);
  void end_first_wave(Time now) { first_wave_until_ = std::min(first_wave_until_, now); }
  void end_watch();
  void add(const std::set<link::PeerId>& keys) { past_.insert(keys.begin(), keys.end()); }
  void on_renamed(const link::PeerId& key) { past_.erase(key); }

  [[nodiscard]] std::set<link::PeerId> all() const;

 private:
  using Keys = std::map<link::PeerId, Time>;  // since when each is listed

  std::map<std::string, Keys> listed_, next_;
  std::set<link::PeerId> past_, present_;  // the second are still listed together, and answered in the first wave
  Time first_wave_until_ = kNever, paused_at_ = kLongAgo;
};

}  // namespace kestrel::census
