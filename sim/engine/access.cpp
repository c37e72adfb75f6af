#include "sim/engine/access.hpp"

namespace kestrel::sim {

void Access::prepare(std::uint64_t seed, const Recording& recording) {
  random = Random(seed);
  slot_seed_ = Random::mix(seed);
  recording_ = recording;
}

void Access::configure(const LinkSpec& link) {
  spec = link;
  Random phases(slot_seed_);
  const auto queue_of = [&](double mbit) {
    const Duration slot = from_ms(spec.slot_ms);
    return netem::QueueConfig{.bits_per_second = mbit * 1e6,
                              .depth = from_ms(spec.queue_ms),
                              .policer = spec.policer,
                              .codel = spec.codel,
                              .slots = {slot, netem::Delay{.jitter = slot}.draw(phases)}};
  };
  up.set(queue_of(spec.up_mbit));
  netem::QueueConfig downward = queue_of(spec.down_mbit);
  if (recording_.trace) downward.trace = recording_.trace.get(), downward.trace_began = zero_ - recording_.from;
  down.set(downward);
  up.mtu = down.mtu = spec.mtu;
  loss.set(spec.loss_percent / 100, spec.burst);
}

void Access::start_clock(Time now) {
  zero_ = now;
  configure(spec);
  up.reset_meters();
  down.reset_meters();
  delays = {};
}

}  // namespace kestrel::sim
