// The keys that a watcher has heard run at the same time as another of the same name. A branch lists a key for a while
// after it has gone, so a machine that is wiped under a watch is listed beside its own past. Until the watcher can
// tell, two keys count as two machines, and the name is *in doubt*.
#pragma once

#include <functional>

#include "fleet/census/card.hpp"

namespace kestrel::census {

class Namesakes {
 public:
  // Between two roll calls.
  void hear(Time now, const Card& card);
  void list(Time now, const Card& card);
  // `all_heard` is as for Roster::roll_call.
  void end_roll_call(Time now, bool all_heard, const std::function<Time(const link::PeerId&)>& heard_at);
  void end_watch();
  void add(const std::set<link::PeerId>& keys) { sure_.insert(keys.begin(), keys.end()); }
  void on_renamed(const link::PeerId& key) { sure_.erase(key); }

  [[nodiscard]] std::set<link::PeerId> all() const;
  // The latest of the names that are.
  [[nodiscard]] std::optional<Time> in_doubt_since() const { return in_doubt_since_; }

 private:
  using Keys = std::map<link::PeerId, Time>;  // since when each is listed

  void note_doubt(const Keys& keys);

  std::map<std::string, Keys> listed_, next_;
  std::set<link::PeerId> sure_, doubted_;
  std::optional<Time> in_doubt_since_;
  Time paused_at_ = kLongAgo;
};

}  // namespace kestrel::census
