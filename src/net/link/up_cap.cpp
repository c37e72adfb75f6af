#include "net/link/up_cap.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::link {
namespace {

constexpr Duration kWindowGrain = 20ms;
constexpr double kWindowShareMax = 1.02;
constexpr double kCatchUpSeconds = 0.02;  // so that a late wake-up loses nothing
constexpr double kPacketBytesMax = 1500;
// Upkeep may come in bursts, as at the start. In the long run it must leave room for reports, or nothing is fetched.
constexpr double kUpkeepShareMax = 0.6, kUpkeepBurstSeconds = 0.3, kUpkeepBurstBytesMin = 3 * kPacketBytesMax;
// Short messages fit sooner than long ones, and would take all the room as it comes free, so no handshake would leave.
// This much of upkeep's share goes to what does not fit, whatever its length, and the rest then waits for it.
constexpr double kOverdraftShare = 0.25;
constexpr double kReportShareMax = 0.95;
// A crowd that waits for data asks for ever more of both, which must not be what keeps the data from it.
constexpr double kUpkeepShareBesideData = 0.4, kReportShareBesideData = 0.2;
constexpr Duration kDataWantedFor = 3s;

}  // namespace

// What was sent under a higher rate would otherwise silence the peer until it had left the window.
void UpCap::set_rate(double rate) {
  *this = {};
  rate_ = std::isfinite(rate) ? rate : 0;
}

bool UpCap::is_data_wanted(Time now) const { return now - data_wanted_at_ < kDataWantedFor; }

double UpCap::report_share(Time now, bool fetching) const {
  return is_data_wanted(now) && !fetching ? kReportShareBesideData : kReportShareMax;
}

Time UpCap::ready_at(Time now, double lead) const {
  if (rate_ == 0) return now;
  const Time paced_at = all_.bytes <= lead ? now : all_.at + from_seconds((all_.bytes - lead) / rate_);
  return std::max(paced_at, window_.room_at(std::max(kBurstSecondsMax * rate_, kPacketBytesMax), rate_));
}

Time UpCap::data_ready_at(Time now) {
  data_wanted_at_ = now;
  return std::max(ready_at(now, 0), data_window_.room_at(kPacketBytesMax, rate_));
}

Time UpCap::Window::room_at(double bytes, double rate) const {
  double excess = total + bytes - kWindowShareMax * rate * to_seconds(length);
  Time at = kLongAgo;
  for (auto next = spent.begin(); excess > 0 && next != spent.end(); ++next) {
    excess -= next->bytes;
    at = next->until;
  }
  return at;
}

void UpCap::pace(Time now, double bytes) {
  all_ = {now, std::max(all_.left(now, rate_), -kCatchUpSeconds * rate_) + bytes};
}

void UpCap::spend(Time now, double bytes) {
  if (rate_ == 0) return;
  pace(now, bytes);
  window_.add(now, bytes);
  data_window_.add(now, bytes);
}

void UpCap::Window::add(Time now, double bytes) {
  for (; !spent.empty() && spent.front().until <= now; spent.pop_front()) total -= spent.front().bytes;
  if (spent.empty() || spent.back().until < now + length) spent.push_back({now + length + kWindowGrain, 0});
  spent.back().bytes += bytes;
  total += bytes;
}

bool UpCap::admit_upkeep(Time now, double bytes) {
  if (rate_ == 0) return true;
  const double share = is_data_wanted(now) ? kUpkeepShareBesideData : kUpkeepShareMax;
  const double debt = std::max(upkeep_.left(now, share * rate_), 0.0) + bytes;
  if (debt > std::max(kUpkeepBurstSeconds * rate_, kUpkeepBurstBytesMin)) {
    if (overdraft_.left(now, kOverdraftShare * share * rate_) > 0) return false;
    overdraft_ = {now, bytes};
  }
  upkeep_ = {now, debt};
  const bool fits = window_.room_at(bytes, rate_) <= now;
  // Data and reports stand back even for what does not fit, so that its repeat will.
  fits ? spend(now, bytes) : pace(now, bytes);
  return fits;
}

}  // namespace kestrel::link
