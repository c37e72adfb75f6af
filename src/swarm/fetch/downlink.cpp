#include "swarm/fetch/downlink.hpp"

namespace kestrel::fetch {
namespace {

constexpr double kOtherShare = 0.001;   // of a capped downlink, left for what is neither data nor a report
constexpr double kIdleRate = 8;         // and for the pings of each neighbour
constexpr double kOverLinkRate = 1.05;  // at the start, so that a thin link is not sent a fast one's first burst
constexpr double kPageRate = 5 * rate::kPacketBytes;  // for each packet: enough for a page to fit the opening burst
// Parents fall short of their grants now and then, and never pass them. So what is left of a cap is slowly made up.
constexpr double kUnusedSecondsMax = 0.3, kMakeUpSeconds = 10;
constexpr double kDebtSecondsMax = 10;  // of a cap. That is paid off within the 20 s over which a cap is judged

constexpr Duration kTimeEvery = 3s;  // the round trip to a parent that is sending

constexpr double kAcknowledgmentShare = 0.6;  // of --up, the most that a download over streams may take

constexpr double kAbleShare = 0.1, kWeightMin = 0.02;  // of the downlink

// It takes round trips to see that a parent leaves its grant unused, and meanwhile the able ones go short. So a thin
// one's share goes by what it can bring. And parents with processor time to spare do most of the sending.
double weight_of(const Parent& parent, double downlink) {
  const double ability = parent.ability() / (kAbleShare * downlink);
  return std::clamp(ability * ability, kWeightMin, 1.0) * (parent.weak ? 0.3 : 1);
}

}  // namespace

void Downlink::on_datagram(Time now, std::size_t bytes, bool of_cast, bool awaited) {
  link_rate_.on_datagram(now, bytes);
  guard_.on_datagram(now, through(), awaited);
  if (!caps_.exempt_site && !of_cast) other_bytes_ += static_cast<double>(bytes);
}

void Downlink::on_arrival(Time now, Parent& parent, const wire::DataHeader& header, std::uint32_t packet_bytes) {
  parent.neighbour->path().on_stamp(now, header.stamp);
  parent.inflow.on_data(now, header.label(), packet_bytes);
  bytes_received_ += packet_bytes;
  if (!caps_.exempt_site) other_bytes_ -= packet_bytes;
}

void Downlink::on_report(bool near, std::uint32_t packet_bytes) {
  if (caps_.exempt_site && !near) other_bytes_ += packet_bytes;
}

void Downlink::update_beside(Time now, double elapsed, Parents& parents, bool near, double cap) {
  std::vector<rate::Inflow*> streams;
  std::map<link::Way, std::vector<rate::Intake::Flow>> flows;
  double streamed = 0, elsewhere = 0;
  for (Parent& parent : parents) {
    if (parent.near != near || (!parent.path().streamed() && parent.uplink() == 0)) continue;
    if (parent.uplink() != 0) {
      auto& own = flows[parent.uplink()];
      if (parent.active())
        own.push_back({static_cast<rate::FlowId>(parent.connection()), &parent.inflow, &parent.neighbour->path(),
                       weight_of(parent, intake(near, parent.uplink()).rate())});
    } else if (parent.active()) {
      streams.push_back(&parent.inflow);
      streamed += parent.inflow.through();
    }
  }
  // These get what the others leave of a cap.
  const double left = cap - through();
  const double acknowledged = caps_.apply(near)
                                  ? kAcknowledgmentShare * caps_.up * rate::kPacketBytes / kAcknowledgmentBytes
                                  : rate::kUnlimited;
  for (rate::Inflow* inflow : streams)
    inflow->follow_stream(elapsed, std::min(left + streamed, acknowledged) / streams.size());
  std::erase_if(uplinks_[near], [&](const auto& it) { return !flows.contains(it.first); });
  for (const auto& [uplink, own] : flows) {
    rate::Intake& intake = uplinks_[near][uplink];
    intake.update(now, own, std::max(left + intake.through(), rate::Feedback::kGrantMin));
    elsewhere += intake.through();
  }
  intakes_[near].set_beside(streamed, elsewhere);
}

void Downlink::update_grants(Time now, Parents& parents) {
  site::Sides<std::vector<rate::Intake::Flow>> flows;
  std::vector<rate::Inflow*> strays;  // of members that may lie beyond the metered link
  double stray_rate = 0;
  double page_packets = 0;
  // Thin parents' queues can pass for this link's. An even share of so low a budget would not let an able one show
  // more.
  site::Sides<double> hoped{.far = intakes_.far.rate(), .near = intakes_.near.rate()};
  for (const Parent& parent : parents) {
    if (parent.active())
      hoped[parent.near] = std::max(hoped[parent.near], std::min(parent.ability(), link_rate_.by_spacing()));
  }
  for (Parent& parent : parents) {
    if (!parent.active() || parent.path().streamed() || parent.uplink() != 0) continue;
    if (const assemble::Piece& first = *parent.requests.front().piece; first.is_page())
      page_packets = std::max<double>(page_packets, first.missing() - 1);
    flows[parent.near].push_back({static_cast<rate::FlowId>(parent.connection()), &parent.inflow,
                                  &parent.neighbour->path(), weight_of(parent, hoped[parent.near])});
    const bool exempt = parent.near && caps_.down != rate::kUnlimited && caps_.exempt_site;
    if (exempt && caps_.apply(now, true, parent.path())) {
      strays.push_back(&parent.inflow);
      stray_rate += parent.inflow.through();
    }
    // A parent may have no other reason to report, and data measures no round trip.
    const bool pings = (exempt && parent.path().needs_local_proof(now)) ||
                       (now - parent.path().timed_at() > kTimeEvery && now - parent.useful_at < kTimeEvery);
    if (pings && !parent.neighbour->notes().unconfirmed()) parent.neighbour->tell(wire::PingNote{});
  }
  link_rate_.review(now, intakes_.far);
  const double elapsed = to_seconds(now - std::exchange(updated_at_, now));
  if (elapsed > 0) {
    // Data keeps half of the cap, so a burst of anything else is paid off over time.
    const double arrives = 1 - loss().share, paid = std::clamp(other_bytes_, 0.0, arrives * caps_.down / 2 * elapsed);
    other_bytes_ = std::min(other_bytes_ - paid, kDebtSecondsMax * caps_.down);
    rate::smooth(other_rate_, paid / arrives / elapsed, elapsed, 1);
  }
  const double control_rate = other_rate_ + kIdleRate * static_cast<double>(parents.size());
  const double for_data = std::max(caps_.down / 2, caps_.down * (1 - kOtherShare) - control_rate);
  const double counted_inside = caps_.exempt_site ? stray_rate : intakes_.near.through();
  const double used = (intakes_.far.through() + counted_inside) / for_data;
  // A shortfall of a few packets is more likely the gauge's error.
  const double unused_max = std::max(0.0, kUnusedSecondsMax - rate::kFilterPackets * rate::kPacketBytes / for_data);
  unused_seconds_ = std::clamp(unused_seconds_ + (1 - used) * elapsed, 0.0, unused_max);
  const double cap = for_data * (1 + unused_seconds_ / kMakeUpSeconds);
  // What comes from outside feeds the whole site, so it has the first call on the cap.
  const double most = std::min(readable_, guard_.rate(now));
  const auto readable = [&](bool near) { return std::max(most / 2, most - intakes_[!near].through()); };
  const double far_cap = std::min(std::max(cap / 2, cap - counted_inside), readable(false));
  for (const bool near : {false, true}) update_beside(now, elapsed, parents, near, cap);
  // The first guess at the link's rate may be far too low, and must not hold up the index.
  const double guess =
      std::max({kOverLinkRate * link_rate_.by_spacing(), kPageRate * page_packets, rate::Feedback::kGrantMin});
  intakes_.far.update(now, flows.far, intakes_.far.starting() ? std::min(far_cap, guess) : far_cap);
  const double left = std::max(cap / 20, cap - intakes_.far.through());
  intakes_.near.share_with(std::ranges::count_if(parents, &Parent::near));
  intakes_.near.update(now, flows.near, std::min(caps_.exempt_site ? rate::kUnlimited : left, readable(true)));
  for (rate::Inflow* stray : strays) stray->limit_grant(left / static_cast<double>(strays.size()));
}

}  // namespace kestrel::fetch
