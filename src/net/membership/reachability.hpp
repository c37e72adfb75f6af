// Works out who can dial this peer, from how its connections come about.
#pragma once

#include "net/membership/gossip.hpp"

namespace kestrel::membership {

class Reachability {
 public:
  // `called` is whether the other end dialled this one, which had not dialled it.
  void on_connected(Time now, const link::Remote& remote, bool called);
  // A peer has had to ask for an introduction.
  void on_introduced() { ++introductions_; }

  [[nodiscard]] Access access() const;

 private:
  std::optional<link::Address> seen_as_;
  Time seen_at_ = kLongAgo;
  unsigned calls_ = 0, introductions_ = 0;  // the second count is since the latest call
  bool ports_differ_ = false;
};

}  // namespace kestrel::membership
