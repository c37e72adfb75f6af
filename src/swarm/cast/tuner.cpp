#include "swarm/cast/tuner.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kOutlookLasts = 15s;

}  // namespace

void Tuner::on_outlook(Time now, const Outlook& outlook) {
  if (outlook.obstacle != Obstacle::none) return;
  fits_ = fits_under(outlook.rate_max, peer_.down_cap(Scope::lan));
  told_at_ = now;
}

bool Tuner::is_capped(Time now) const { return !fits_ && now - told_at_ < kOutlookLasts; }

void Tuner::review(Time now, bool lacks, bool bids) {
  const bool affords = peer_.down_cap(Scope::lan) == rate::kUnlimited || (fits_ && now - told_at_ < kOutlookLasts);
  const bool listens = peer_.settings.lan && ((lacks && affords) || (bids && !is_capped(now)));
  if (std::exchange(listening_, listens) != listens) peer_.outputs.listen(listens);
}

}  // namespace kestrel::cast
