#include "sim/netem/queue.hpp"

#include <algorithm>

namespace kestrel::netem {

namespace {
constexpr int kCodelTargetPacketsMin = 2;

}  // namespace

Time Slots::release(Time at) const {
  if (period <= Duration{}) return at;
  const Duration into_slot = (at.time_since_epoch() + phase) % period;
  return into_slot == Duration{} ? at : at + period - into_slot;
}

Time Stalls::release(Time at) const {
  if (longest <= Duration{}) return at;
  const Duration period = 2 * longest;
  Random of_path(seed);
  const Duration shifted = at.time_since_epoch() + Delay{.jitter = period}.draw(of_path);
  Random of_period(of_path.next() ^ static_cast<std::uint64_t>(shifted / period));
  const Duration length = Delay{.jitter = longest}.draw(of_period);
  return at + std::max(Duration{}, length - shifted % period);
}

void Queue::set(const QueueConfig& config) {
  if (config.trace != config_.trace || config.trace_began != config_.trace_began) work_taken_ = {};
  config_ = config;
  byte_time_ = byte_time(config.bits_per_second);
  full_packet_time_ = kFullPacketBytes * byte_time_ + config.packet_time;
  depth_ = std::max<ExactTime>(config.depth, kDepthPacketsMin * full_packet_time_);
}

std::optional<Queue::Passage> Queue::admit(Time now, std::uint32_t bytes, double own_bits_per_second,
                                           Duration own_room) {
  if (config_.bits_per_second <= 0) return Passage{{}, config_.slots.release(now)};
  const ExactTime airtime =
      bytes * (own_bits_per_second > 0 ? byte_time(own_bits_per_second) : byte_time_) + config_.packet_time;
  const ExactTime work_done = work_by(now);
  const ExactTime ahead = std::max(work_done, work_taken_);
  // However slowly a packet is sent, it takes the room of one.
  if (ahead + std::min(airtime, full_packet_time_) - work_done > depth_ + own_room) return std::nullopt;
  const Time turn = time_of(ahead, now);
  if (config_.codel) {
    const ExactTime target = std::max<ExactTime>(Codel::kTarget, kCodelTargetPacketsMin * full_packet_time_);
    if (codel_.drops(turn, turn - now >= target)) return std::nullopt;
  }
  work_taken_ = ahead + airtime;

  Passage passage = config_.policer ? Passage{{}, now} : Passage{turn - now, time_of(work_taken_, now)};
  passage.left = config_.slots.release(passage.left);
  if (config_.trace != nullptr) {  // a delay that falls lets no packet pass another
    passage.left += config_.trace->delay_at(passage.left - config_.trace_began);
    passage.left = last_left_ = std::max(last_left_, passage.left);
  }
  return passage;
}

std::optional<Time> Queue::pass(Time now, std::uint32_t bytes) {
  const std::optional<Passage> passage = admit(now, bytes);
  return passage ? std::optional{passage->left} : std::nullopt;
}

Duration Queue::backlog(Time now) const {
  if (config_.policer) return {};
  return std::max(Duration{}, std::chrono::duration_cast<Duration>(work_taken_ - work_by(now)));
}

ExactTime Queue::work_by(Time time) const {
  return config_.trace != nullptr ? config_.trace->work_by(time - config_.trace_began) : time.time_since_epoch();
}

Time Queue::time_of(ExactTime work, Time earliest) const {
  if (config_.trace == nullptr) return Time{std::chrono::ceil<Duration>(work)};
  return std::max(earliest, config_.trace_began + std::chrono::ceil<Duration>(config_.trace->time_of(work)));
}

}  // namespace kestrel::netem
