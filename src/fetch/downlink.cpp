#include "fetch/downlink.hpp"

namespace kestrel::fetch {
namespace {

constexpr double kOtherShare = 0.004;  // of a capped downlink, left for what is neither data nor a report
constexpr double kIdleRate = 8;        // and for the pings of each neighbour

}  // namespace

void Downlink::on_arrival(Time now, Parent& parent, const wire::DataHeader& header, std::uint32_t packet_bytes) {
  rate::Intake& intake = intakes_[parent.near];
  rate::Path& path = parent.neighbour->path();
  const double known_rate = std::max(parent.inflow.through_peak(), intake.budget().capacity());
  const double queue = path.on_data(now, header.stamp, known_rate);
  intake.on_data(now, parent.inflow, {header.sequence, packet_bytes, header.stamp, queue, path.jitter(), header.spare});
  bytes_received_ += packet_bytes;
}

void Downlink::on_report(bool near, std::uint32_t packet_bytes) {
  if (caps_.apply(near)) report_bytes_ += packet_bytes / (1 - loss().share);
}

void Downlink::update_grants(Time now, Parents& parents) {
  site::Sides<std::vector<rate::Intake::Flow>> flows;
  std::vector<rate::Inflow*> strays;  // of members that may lie beyond the metered link
  double stray_rate = 0;
  for (Parent& parent : parents) {
    if (!parent.active()) continue;
    flows[parent.near].push_back({&parent.inflow, &parent.neighbour->path()});
    if (!parent.near || caps_.down == rate::kUnlimited || !caps_.exempt_site) continue;
    if (caps_.apply(now, true, parent.path())) {
      strays.push_back(&parent.inflow);
      stray_rate += parent.inflow.through();
    }
    // A parent may have no other reason to report, and data measures no round trip.
    const bool pings = parent.path().needs_local_proof(now);
    if (pings && !parent.neighbour->notes().unconfirmed()) parent.neighbour->tell(wire::PingNote{});
  }
  const double elapsed = to_seconds(now - std::exchange(updated_at_, now));
  if (elapsed > 0) rate::smooth(report_rate_, std::exchange(report_bytes_, 0) / elapsed, elapsed, 1);
  const double control_rate = report_rate_ + kIdleRate * static_cast<double>(parents.size());
  const double cap = std::max(caps_.down / 2, caps_.down * (1 - kOtherShare) - control_rate);
  // What comes from outside feeds the whole site, so it has the first call on the cap.
  const double counted_inside = caps_.exempt_site ? stray_rate : intakes_.near.through();
  intakes_.far.update(now, flows.far, std::max(cap / 2, cap - counted_inside));
  const double left = std::max(cap / 20, cap - intakes_.far.through());
  intakes_.near.update(now, flows.near, caps_.exempt_site ? rate::kUnlimited : left);
  for (rate::Inflow* stray : strays) stray->limit_grant(left / static_cast<double>(strays.size()));
}

}  // namespace kestrel::fetch
