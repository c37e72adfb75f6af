#include "cast/demand.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kWishLasts = 5s, kRivalLasts = 900ms, kProbeGap = 500ms, kDoubtFirst = 10s, kDoubtMax = 10min;

}  // namespace

void Demand::remove(link::ConnectionId connection) {
  std::erase_if(wishes_, [&](const auto& entry) { return entry.first.second == connection; });
}

void Demand::close(wire::Slot slot) {
  std::erase_if(wishes_, [&](const auto& entry) { return entry.first.first == slot; });
}

std::vector<link::ConnectionId> Demand::wishers(Time now, wire::Slot slot) const {
  std::vector<link::ConnectionId> all;
  if (slot == rival_ && now - rival_at_ < kRivalLasts) return all;
  std::vector<double> bars;
  for (const auto& [key, wish] : wishes_) {
    if (key.first != slot || now - wish.at > kWishLasts) continue;
    all.push_back(key.second);
    bars.push_back(wish.bar);
  }
  const bool doubted = now < doubted_until_ && quantile(bars, 0.5) >= promise_;
  return all.size() < 2 || now < next_probe_ || doubted ? std::vector<link::ConnectionId>{} : all;
}

void Demand::on_ended(Time now, const Caster& caster) {
  close(caster.slot());
  const Caster::End why = *caster.ended();
  doubt_ = why == Caster::End::served ? 0s : std::clamp(2 * doubt_, kDoubtFirst, kDoubtMax);
  doubted_until_ = now + doubt_;
  next_probe_ = now + std::max<Duration>(kProbeGap, doubt_ / 50);
  promise_ = why == Caster::End::beaten ? caster.promise() : 0;
}

}  // namespace kestrel::cast
