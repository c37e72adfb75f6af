// Joins a machine's own options and the signed settings, and says what follows. See docs/guide/settings.md.
#pragma once

#include "app/node/node.hpp"
#include "app/node/spending.hpp"
#include "app/node/swarm.hpp"
#include "fleet/verdict/terms.hpp"

namespace kestrel::node {

class Steering {
 public:
  explicit Steering(const Config& config);

  // Returns whether they change anything for this machine.
  bool hear(const trust::Records& records);
  // Call after each change of the spending, and a few times a second. `metered` is about the uplink in use.
  void review(Time now, const Spending& spending, bool metered, bool wanting);
  // Adds what a watcher needs to see whether it has applied the settings.
  void describe(census::PeerStatus& status) const;

  [[nodiscard]] const Placement& started_with() const { return started_with_; }
  [[nodiscard]] const Placement& placement() const { return placement_; }
  [[nodiscard]] const Rules& rules() const { return rules_; }
  [[nodiscard]] const census::Passage& passage() const { return passage_; }
  // In bytes, whether or not a metered link is in use.
  [[nodiscard]] double allowance_left() const;
  [[nodiscard]] bool needs_date() const { return passage_.hours || passage_.allowance; }

  census::Limits limits;  // a command on the machine may change them too

 private:
  Config own_;
  link::PeerId id_;
  verdict::Terms terms_;
  Placement placement_, started_with_;
  census::Applied applied_;
  Rules rules_;
  census::Passage passage_;
  Time wanting_since_ = kNever;
};

}  // namespace kestrel::node
