// The keys that a watcher has listed together with another of the same name. They are different machines, with one
// exception: a branch lists a key for a while after it has gone, so one that goes soon after another came may be wiped.
#pragma once

#include "census/card.hpp"

namespace kestrel::census {

class Namesakes {
 public:
  void list(const Card& card);
  void end_roll_call();
  // Those that are still listed together stay namesakes.
  void end_watch();
  void add(const std::set<link::PeerId>& keys) { past_.insert(keys.begin(), keys.end()); }
  void on_renamed(const link::PeerId& key) { past_.erase(key); }

  [[nodiscard]] std::set<link::PeerId> all() const;

 private:
  using Keys = std::map<link::PeerId, std::uint32_t>;  // each with the roll call since which it is listed

  [[nodiscard]] bool is_takeover(const Keys& before, const Keys& after) const;

  std::map<std::string, Keys> listed_, next_;
  std::set<link::PeerId> past_;
  std::uint32_t calls_ = 0;
};

}  // namespace kestrel::census
