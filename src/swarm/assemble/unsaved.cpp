#include "swarm/assemble/unsaved.hpp"

namespace kestrel::assemble {
namespace {

constexpr Duration kWorth = 3500ms;
constexpr double kSecondsLeftMax = 5;
constexpr std::uint64_t kPacketsMin = 3000;  // in that time. Logging fewer costs next to nothing

}  // namespace

std::vector<Piece*> Unsaved::choose(Time now, std::uint64_t packets,
                                    const std::map<std::uint32_t, std::shared_ptr<Piece>>& pieces) {
  tallies_.push_back({now, packets});
  while (now - tallies_.front().at > kWorth) tallies_.pop_front();
  std::uint64_t allowed = packets - tallies_.front().packets;

  std::vector<Piece*> chosen;
  for (const auto& [segment, piece] : pieces) {
    if (piece->unsaved() > 0) chosen.push_back(piece.get());
  }
  if (allowed < kPacketsMin) return chosen;
  const auto time_left = [&](const Piece* piece) {
    return to_seconds(now - piece->began_at()) * piece->missing() / piece->decoder().rank();
  };
  std::ranges::stable_sort(chosen, {}, time_left);
  std::erase_if(chosen, [&](const Piece* piece) {
    const bool waits = piece->unsaved() <= allowed && time_left(piece) < kSecondsLeftMax;
    allowed -= waits ? piece->unsaved() : 0;
    return waits;
  });
  return chosen;
}

}  // namespace kestrel::assemble
