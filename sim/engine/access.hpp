// A host's or a site's link to what is around it.
#pragma once

#include "sim/engine/meters.hpp"
#include "sim/engine/scenario.hpp"

namespace kestrel::sim {

constexpr Duration from_ms(double ms) { return from_seconds(ms / 1e3); }

struct Access {
  // Gives it its own dice, and its own place in time for slots and a recording.
  void prepare(std::uint64_t seed, const Recording& recording);
  void configure(const LinkSpec& link);
  // Zeroes the meters, and takes any recording back to its starting point.
  void start_clock(Time now);

  LinkSpec spec;
  MeteredQueue up, down;
  netem::Loss loss;       // of what comes down
  DelayHistogram delays;  // of delivered datagrams, in all queues on their way
  Random random{0};

 private:
  Recording recording_;
  Time zero_{};
  std::uint64_t slot_seed_ = 0;
};

}  // namespace kestrel::sim
