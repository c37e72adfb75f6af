#include "fetch/downlink.hpp"

namespace kestrel::fetch {
namespace {

constexpr double kOtherShare = 0.004;   // of a capped downlink, left for what is neither data nor a report
constexpr double kOverLinkRate = 1.05;  // at the start, so that a thin link is not sent a fast one's first burst
constexpr double kPageRate = 7 * rate::kPacketBytes;  // for each packet: enough for a page to fit the opening burst

}  // namespace

void Downlink::on_arrival(Time now, Parent& parent, const wire::DataHeader& header, std::uint32_t packet_bytes) {
  parent.neighbour->path().on_stamp(now, header.stamp);
  parent.inflow.on_data(now, header.label(), packet_bytes);
  bytes_received_ += packet_bytes;
}

void Downlink::on_report(bool near, std::uint32_t packet_bytes) {
  if (caps_.apply(near)) report_bytes_ += packet_bytes / (1 - loss().share);
}

void Downlink::update_grants(Time now, Parents& parents) {
  site::Sides<std::vector<rate::Intake::Flow>> flows;
  double page_packets = 0;
  for (Parent& parent : parents) {
    if (parent.active() && parent.requests.front().piece->is_page())
      page_packets = std::max<double>(page_packets, parent.requests.front().piece->missing() - 1);
    if (parent.active())
      flows[parent.near].push_back(
          {static_cast<rate::FlowId>(parent.connection()), &parent.inflow, &parent.neighbour->path()});
  }
  link_rate_.review(now, intakes_.far);
  const double elapsed = to_seconds(now - std::exchange(updated_at_, now));
  if (elapsed > 0) rate::smooth(report_rate_, std::exchange(report_bytes_, 0) / elapsed, elapsed, 1);
  const double cap = std::max(caps_.down / 2, caps_.down * (1 - kOtherShare) - report_rate_);
  if (caps_.exempt_site || cap == rate::kUnlimited) {
    // The first guess at the link's rate may be far too low, and must not hold up the index.
    const double guess = std::max(kOverLinkRate * link_rate_.by_spacing(), kPageRate * page_packets);
    intakes_.far.update(now, flows.far, intakes_.far.starting() ? std::min(cap, guess) : cap);
    intakes_.near.update(now, flows.near, rate::kUnlimited);
    return;
  }
  // What comes from outside feeds the whole site, so it has the first call on the cap.
  intakes_.far.update(now, flows.far, std::max(cap / 2, cap - intakes_.near.through()));
  intakes_.near.update(now, flows.near, std::max(cap / 20, cap - intakes_.far.through()));
}

}  // namespace kestrel::fetch
