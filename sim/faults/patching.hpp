// Updates that travel as patches, and power cuts that fall while a host is making a version from what it has.
#pragma once

#include "sim/faults/trial.hpp"

namespace kestrel::sim {

// Overwrites `length` bytes about every `gap`, so that few chunks stay as they were and only a patch is small.
FileTree sprinkled(FileTree tree, Random& random, std::uint64_t gap, std::size_t length = 24);

// Cuts the power of each honest host a few times, within some disk calls of a step of patching or copying.
class Ambush final : public Tap {
 public:
  Ambush(Trial& trial, std::uint64_t seed);
  Ambush(const Ambush&) = delete;
  Ambush& operator=(const Ambush&) = delete;
  ~Ambush() override = default;

  // The cuts that were due have been called off, so each host may get another.
  void rearm() { armed_.clear(); }
  [[nodiscard]] int cuts() const { return static_cast<int>(struck_.size()); }

 private:
  void on_stop(Time /*now*/, Host& host) override {
    if (armed_.erase(host.index()) > 0) struck_.insert(host.index());
  }
  bool on_notice(Time now, Host& host, store::Notice& notice) override;

  Trial& trial_;
  Random random_;
  std::set<std::uint32_t> armed_;
  std::multiset<std::uint32_t> struck_;
};

// The first source publishes a few small changes at once.
void publish_patches(Trial& trial, Random& random);
// It publishes a change, takes that back `after` so long, and then loses its power.
void go_back(Trial& trial, Random& random, Duration after);

}  // namespace kestrel::sim
