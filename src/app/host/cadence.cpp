#include "app/host/cadence.hpp"

#include <algorithm>
#include <utility>

#include "net/link/endpoint.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kSlowLinkRestMax = 8ms;
// A lull on a fast link may end at any moment, so rests stay short for a while after a flood.
constexpr Duration kFastLinkRest = 1ms, kFloodMemory = 100ms;
constexpr std::size_t kSocketBytesEach = 3328;  // which leaves a buffer two thirds empty
constexpr auto kBatchCount = static_cast<Duration::rep>(Cadence::kBatch);

}  // namespace

Cadence::Cadence(const Impairment& link, std::size_t socket_bytes)
    : socket_batch_(static_cast<Duration::rep>(std::max(kBatch, socket_bytes / kSocketBytesEach))) {
  if (link.up_bits_per_second == 0 || link.down_bits_per_second == 0) return;
  const double bits_per_second = std::max(link.up_bits_per_second, link.down_bits_per_second);
  const Duration airtime = from_seconds(link::kDatagramBytesMax * 8 / bits_per_second);
  rest_ = std::clamp(airtime / 2, kRest, kSlowLinkRestMax);
  held_for_ = std::min(link.round_trip / 2, airtime * kBatchCount / 2);
}

Cadence::Rest Cadence::after(const Turn& turn) {
  const auto moved = static_cast<Duration::rep>(std::max(turn.received, turn.sent));
  if (moved >= kBatchCount) flooded_at_ = turn.started_at;
  const Duration rest =
      std::min(turn.sleep_max, rest_ == kRest && turn.started_at < flooded_at_ + kFloodMemory ? kFastLinkRest : rest_);
  const Duration elapsed = turn.started_at - std::exchange(started_at_, turn.started_at);
  const Time earliest =
      turn.started_at + (moved < kBatchCount ? rest : std::min(elapsed, rest) * kBatchCount / moved / 2);
  const bool steady = turn.received > 1 || (turn.received == 1 && turn.started_at < received_at_ + rest);
  if (turn.received > 0) received_at_ = turn.started_at;

  if (turn.deadline <= turn.started_at) return {turn.deadline};  // work is waiting
  if (turn.next_beat > earliest) return until_beat(turn, elapsed, steady);
  const Time until = std::max(turn.deadline, earliest);
  const Time read_by = std::max(turn.started_at + held_for_, earliest);
  if (steady || until <= turn.started_at + held_for_) return {std::min(until, read_by), false};
  return {until};
}

Cadence::Rest Cadence::until_beat(const Turn& turn, Duration elapsed, bool steady) const {
  const Time until = std::max(turn.deadline, std::min(turn.next_beat, turn.started_at + rest_));
  if (!steady && until > turn.next_beat) return {until};
  const auto received = std::max<Duration::rep>(static_cast<Duration::rep>(turn.received), 1);
  const Time full_at = turn.started_at + std::min<Duration>(elapsed, 1s) * socket_batch_ / received;
  return {std::min({until, turn.next_beat, full_at}), false, false};
}

}  // namespace kestrel::host
