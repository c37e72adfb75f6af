#include "host/cadence.hpp"

#include <algorithm>
#include <utility>

#include "link/endpoint.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kSlowLinkRestMax = 8ms;
// A lull on a fast link may end at any moment, so rests stay short for a while after a flood.
constexpr Duration kFastLinkRest = 1ms, kFloodMemory = 100ms;
constexpr auto kBatchCount = static_cast<Duration::rep>(Cadence::kBatch);

}  // namespace

Cadence::Cadence(const Impairment& link) {
  if (link.up_bits_per_second == 0 || link.down_bits_per_second == 0) return;
  const double bits_per_second = std::max(link.up_bits_per_second, link.down_bits_per_second);
  const Duration airtime = from_seconds(link::kDatagramBytesMax * 8 / bits_per_second);
  rest_ = std::clamp(airtime / 2, kRest, kSlowLinkRestMax);
  held_for_ = std::min(link.round_trip / 2, airtime * kBatchCount / 2);
}

Cadence::Rest Cadence::after(const Turn& turn) {
  const auto moved = static_cast<Duration::rep>(std::max(turn.received, turn.sent));
  if (moved >= kBatchCount) flooded_at_ = turn.started_at;
  const Duration rest = rest_ == kRest && turn.started_at < flooded_at_ + kFloodMemory ? kFastLinkRest : rest_;
  const Duration elapsed = std::min(turn.started_at - std::exchange(started_at_, turn.started_at), rest);
  const Time earliest = turn.started_at + (moved < kBatchCount ? rest : elapsed * kBatchCount / moved / 2);
  const bool steady = turn.received > 1 || (turn.received == 1 && turn.started_at < received_at_ + rest);
  if (turn.received > 0) received_at_ = turn.started_at;

  if (turn.deadline <= turn.started_at) return {turn.deadline};  // work is waiting
  const Time until = std::max(turn.deadline, earliest);
  const Time read_by = std::max(turn.started_at + held_for_, earliest);
  if (steady || until <= turn.started_at + held_for_) return {std::min(until, read_by), false};
  return {until};
}

}  // namespace kestrel::host
