// Takes the readings that this peer gives the fleet's view. They stand still while no data comes.
#pragma once

#include "app/node/swarm.hpp"
#include "fleet/census/readings.hpp"

namespace kestrel::node {

class Gauges {
 public:
  explicit Gauges(const Swarm& swarm) : swarm_(swarm) {}

  // Call a few times a second.
  void review(Time now);
  void set_free_bytes(std::optional<double> bytes) { readings_.free_bytes = bytes; }
  [[nodiscard]] const census::Readings& readings() const { return readings_; }

 private:
  [[nodiscard]] census::Bottleneck bottleneck() const;
  [[nodiscard]] census::Fingerprint gateway() const;
  void guess_round_trip();
  void weigh_loss(double elapsed, std::optional<double> loss);
  void weigh_bottleneck(double elapsed);
  void follow_sender(Time now, const fetch::Parent& busiest, double through);

  const Swarm& swarm_;
  census::Readings readings_;
  std::map<census::Bottleneck, double> shares_;  // of the time lately
  double heavy_seconds_ = 0;
  census::Fingerprint sender_ = 0;
  Time reviewed_at_ = kLongAgo, sender_since_ = kLongAgo;
};

}  // namespace kestrel::node
