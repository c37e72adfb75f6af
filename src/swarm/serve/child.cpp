#include "swarm/serve/child.hpp"

#include <numeric>

namespace kestrel::serve {

bool Upload::restate(wire::Request newer) {
  const std::uint32_t groups = layout->groups();
  if (newer.need.empty()) {
    newer.need.resize(groups);
    for (std::uint32_t g = 0; g < groups; ++g) newer.need[g] = static_cast<std::uint16_t>(layout->owned(g));
  }
  if (newer.ranks.empty()) newer.ranks.resize(groups);
  if (newer.need.size() != groups || newer.ranks.size() != groups) return false;
  need_total = std::accumulate(newer.need.begin(), newer.need.end(), 0U);
  // The blob that it names stays as first requested.
  request.need = std::move(newer.need);
  request.ranks = std::move(newer.ranks);
  request.mode = newer.mode;
  request.eager = newer.eager;
  return true;
}

std::pair<std::uint32_t, std::uint32_t> Upload::take_news(std::uint32_t group, std::uint32_t held,
                                                          std::uint32_t packets, bool wanted) {
  constexpr std::uint16_t kUnknown = UINT16_MAX;
  passed.resize(layout->groups(), kUnknown);
  // What it has already may be these very packets, by another way.
  if (passed[group] == kUnknown && request.ranks[group] == 0) passed[group] = 0;
  const std::uint32_t first = std::min<std::uint32_t>(passed[group], held);
  const std::uint32_t count = wanted && request.mode == Mode::follow ? std::min(held - first, packets) : 0;
  passed[group] = count < packets ? held : first + count;  // a recoded packet has some of all that are held
  return {first, count};
}

double Child::first_copy_backlog() const {
  double packets = 0;
  for (const Upload& each : uploads) {
    if (each.first_copy) packets += std::max(0.0, each.need_total - each.in_flight_total * (1 - feedback().loss.share));
  }
  return packets * rate::kPacketBytes;
}

void Child::settle(std::uint16_t sequence, Time horizon) {
  const std::size_t unseen = static_cast<std::uint16_t>(next_sequence - sequence);
  auto end = in_flight.begin();
  if (unseen < in_flight.size()) end = in_flight.end() - static_cast<std::ptrdiff_t>(unseen);
  // A link that stands still for a moment holds packets past the horizon. While more follow, their numbers will tell.
  while (drained && end != in_flight.end() && end->at < horizon) ++end;

  for (auto sent = in_flight.begin(); sent != end; ++sent) {
    Upload* open = upload(sent->request);
    if (open == nullptr) continue;
    assert(open->in_flight[sent->group] > 0);
    --open->in_flight[sent->group];
    --open->in_flight_total;
  }
  in_flight.erase(in_flight.begin(), end);
}

}  // namespace kestrel::serve
