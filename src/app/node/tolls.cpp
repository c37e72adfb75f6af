#include "app/node/tolls.hpp"

#include "swarm/cast/cipher.hpp"

namespace kestrel::node {
namespace {

using CarrierReach = link::Carrier::Reach;

constexpr Duration kWorksFor = link::kKeepaliveGap + 7s, kUnansweredMax = 10s;
constexpr double kArrivingShareMin = 0.1;

}  // namespace

// A site may have several subnets, but only a shared label says so. Round trips may decide where nothing is at stake.
link::Carrier Tolls::weigh(wire::Neighbour& neighbour) const {
  const link::Carrier carrier = endpoint_.carrier(neighbour.connection());
  const bool metered = rules_.all_metered.value_or(carrier.metered);
  const bool is_limited =
      metered || rules_.has_hours || (caps_.exempt_site && std::min(caps_.up, caps_.down) != rate::kUnlimited);
  const bool is_apart = carrier.reach == CarrierReach::beyond ||
                        (carrier.reach == CarrierReach::routed && neighbour.remote().site != site_.label());
  const std::size_t first_route = neighbour.toll().first_route;
  neighbour.set_toll({.metered = metered,
                      .spared = metered && !rules_.metered,
                      .timed = rules_.hours_end_soon,
                      .apart = is_limited && is_apart,
                      .routed = carrier.reach != CarrierReach::lan,
                      .first_route = first_route != 0 ? first_route : carrier.route});
  return carrier;
}

std::vector<link::ConnectionId> Tolls::review(Time now, std::span<const link::ConnectionId> ways_in) {
  outlet_.reset();
  inlet_.reset();
  std::vector<link::ConnectionId> changed;
  // While every way in costs, an outsider on a private network may be one that depends on this peer.
  const bool has_free_way_in = ways_in.empty() || std::ranges::any_of(ways_in, [&](link::ConnectionId way) {
                                 const fetch::Parent* parent = fetcher_.parents().find(way);
                                 return parent == nullptr || !parent->costs();
                               });
  bool any_costs = false, free_works = false;
  for (const fetch::Parent& parent : fetcher_.parents()) {
    const wire::Neighbour::Toll before = parent.neighbour->toll();
    const link::Carrier carrier = weigh(*parent.neighbour);
    if (parent.neighbour->toll() != before) changed.push_back(parent.connection());
    // Its shortest round trip would keep it a member for good, so it must be met anew.
    if (parent.near && carrier.route != 0 && carrier.route != parent.neighbour->toll().first_route)
      parent.neighbour->close(now);
    any_costs |= parent.costs();
    const bool leads_out =
        carrier.reach == CarrierReach::beyond || (carrier.reach == CarrierReach::routed && has_free_way_in);
    free_works |= !carrier.metered && leads_out && !parent.near && parent.remote().heard_at > now - kWorksFor &&
                  parent.remote().unanswered_since > now - kUnansweredMax;
  }
  has_only_metered_ = any_costs && !free_works;
  return changed;
}

void Tolls::on_sent(link::ConnectionId connection, const link::Burst& messages) {
  const fetch::Parent& neighbour = fetcher_.parents().at(connection);
  if (neighbour.costs()) bytes_ += messages.count * neighbour.neighbour->packet_bytes(messages.bytes);
}

// The provider also charges for what is lost on its way here.
void Tolls::on_arrival(link::ConnectionId connection, std::size_t message_bytes) {
  const fetch::Parent& parent = fetcher_.parents().at(connection);
  if (!parent.costs()) return;
  const double arriving = parent.arriving_share(fetcher_.downlink().intake(false, parent.uplink()).loss());
  bytes_ += std::llround(parent.neighbour->packet_bytes(message_bytes) / std::max(arriving, kArrivingShareMin));
}

bool Tolls::pass(const link::Carrier& carrier, std::uint64_t bytes) {
  const bool metered = rules_.all_metered.value_or(carrier.metered);
  if (!rules_.in_hours || (metered && rules_.spent)) return false;
  if (metered) bytes_ += bytes;
  return true;
}

bool Tolls::pass_cast(const link::Burst& datagrams) {
  if (!group_) return true;
  if (!outlet_) outlet_ = endpoint_.wire().carrier({}, *group_);
  return pass(*outlet_, datagrams.count * (datagrams.bytes + group_->header_bytes()));
}

// Without ticks a member falls silent, and its caster stops. Announcements and bulletins always pass.
bool Tolls::pass_cast(const link::Address& from, ByteView datagram, bool is_wanted) {
  const auto envelope = group_ ? cast::Envelope::of(datagram) : std::nullopt;
  if (!envelope || cast::scope_of(envelope->id) == cast::Scope::lan) return true;
  const bool is_data = envelope->kind == link::Kind::cast_data;
  if (!is_data && !envelope->is_tick()) return true;
  if (!inlet_ || inlet_->first != from) inlet_.emplace(from, endpoint_.wire().carrier({}, from));
  return pass(inlet_->second, is_data && is_wanted ? datagram.size() + from.header_bytes() : 0);
}

}  // namespace kestrel::node
