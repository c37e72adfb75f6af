#include "app/node/paths.hpp"

#include "net/membership/neighbours.hpp"

namespace kestrel::node {
namespace {

constexpr link::DialOptions kPrompt{.gap_first = 200ms, .note = membership::kInsists};
constexpr link::DialOptions kFrugal{.gap_first = 2s, .gap_max = 2s};
constexpr Duration kSettleTime = 5s;  // after a move to another uplink
constexpr Duration kLastResortAfter = 10s;
// The gap between probes is a part of the time for which they have failed.
constexpr Duration kProbeGapMin = 1s, kProbeGapMax = 30s, kMeteredProbeGapMin = 10s;
constexpr int kOutageForGap = 8;
constexpr std::size_t kParentsByUplink = 3, kLanAddressesMax = 4, kMembersMax = 8;
constexpr Duration kAddGapMin = 250ms, kAddGapMax = 30s, kKeptFor = 10s;
constexpr Duration kCloseMeteredGapMin = 5s, kCloseMeteredGapMax = 10min;

}  // namespace

bool Paths::is_metered(link::Way way) const { return std::ranges::count(uplinks_, Uplink{way, true}) > 0; }

void Paths::set_contacts(const std::vector<link::Address>& contacts) {
  contacts_.clear();
  streams_.clear();
  for (const link::Address& contact : contacts) (contact.is_stream() ? streams_ : contacts_).push_back(contact);
}

void Paths::set_uplinks(std::vector<Uplink> uplinks) {
  if (uplinks == uplinks_) return;
  uplinks_ = std::move(uplinks);
  const auto free = std::ranges::find(uplinks_, false, &Uplink::metered);
  used_ = uplinks_.empty() ? 0 : free != uplinks_.end() ? free->way : uplinks_.front().way;
  ports_.use_uplink(used_);
  add_gap_ = {};
  add_at_ = kLongAgo;
}

void Paths::on_answer(Time now, const link::Address& address) {
  // A stream finds its own way out. If that is free, the peer leaves the metered uplink, and then turns to streams.
  const auto leads_out_free = [](link::Carrier it) { return !it.metered && it.reach == link::Carrier::Reach::beyond; };
  const bool is_free_stream = address.is_stream() && uses_metered() && leads_out_free(ports_.carrier({}, address));
  const auto by = is_free_stream ? std::ranges::find(uplinks_, false, &Uplink::metered)
                                 : std::ranges::find(uplinks_, address.way, &Uplink::way);
  if (by == uplinks_.end() || by->way == used_) return;
  // A member's answer does not show that the uplink leads to a first contact, so it only adds a connection.
  const link::Address plain = address.by(0);
  if (!contacts_.empty() && std::ranges::count(members_, plain) > std::ranges::count(contacts_, plain)) return;
  const bool rescues = blocked_since_ != kNever && now > switched_at_ + kSettleTime;
  if (!rescues && (!uses_metered() || by->metered)) return;
  ports_.use_uplink(used_ = by->way);
  switched_at_ = now;
  // They would follow by themselves, but what was measured of the old path would mislead.
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    const link::Remote& remote = parent.remote();
    if (parent.near || !remote.dialled || remote.address.way != 0) continue;
    endpoint_.close(now, parent.connection());
    endpoint_.dial(now, remote.address, kPrompt);
  }
}

void Paths::on_reached(const link::Address& address, const link::PeerId& peer) {
  if (address.uplink() != 0) seconds_.emplace(peer, address.way);
  if (address.way != 0 || address.scope() == link::Address::Scope::world) return;
  for (const link::ConnectionId connection : endpoint_.connections_with(peer)) {
    const link::Address& known = endpoint_.remote(connection).address;
    if (known.way != 0 || known.ip == address.ip || lan_addresses_[peer].size() >= kLanAddressesMax) continue;
    const cast::NetworkId network = ports_.network_of(address);
    if (network == ports_.network_of(known)) continue;
    lan_addresses_[peer].insert(address.by(link::kSecondPath));
    add_at_ = kLongAgo;
  }
}

// Membership may have no use for one more neighbour, but it may be a parent.
void Paths::try_other_lans(Time now) {
  if (nearby_.empty()) return;
  bool fetches_nearby = false;
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    if (!parent.active() || !parent.near) continue;
    nearby_.erase(ports_.network_of(parent.remote().address));
    fetches_nearby = true;
  }
  if (!fetches_nearby) return;
  for (const auto& [network, address] : std::exchange(nearby_, {})) endpoint_.dial(now, address, kPrompt);
}

std::vector<link::Address> Paths::far_parents() const {
  std::vector<link::Address> found;
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    if (!parent.near && parent.active() && parent.remote().address.way == 0) found.push_back(parent.remote().address);
  }
  return found;
}

void Paths::dial_one(Time now, link::Way way, std::vector<link::Address> addresses, const link::DialOptions& options) {
  if (!addresses.empty()) endpoint_.dial(now, addresses[random_.below(addresses.size())].by(way), options);
}

void Paths::note_members() {
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    const link::Address& address = parent.remote().address;
    if (!parent.near || address.way != 0) continue;
    std::erase(members_, address);
    members_.push_back(address);
    if (members_.size() > kMembersMax) members_.erase(members_.begin());
  }
}

void Paths::probe(Time now, bool has_stream) {
  const bool blocked = blocked_since_ != kNever;
  const Duration gap = std::clamp((now - std::max(blocked ? blocked_since_ : kLongAgo, switched_at_)) / kOutageForGap,
                                  blocked ? kProbeGapMin : kMeteredProbeGapMin, kProbeGapMax);
  if ((!blocked && !is_metered(used_)) || now < probed_at_ + gap) return;
  probed_at_ = now;
  const bool last_resort = blocked && !has_stream && now > blocked_since_ + kLastResortAfter;
  std::vector<link::Address> outsiders, lost = blocked ? members_ : std::vector<link::Address>{};
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    if (parent.remote().unanswered_since == kNever) std::erase(lost, parent.remote().address.by(0));
    if (!parent.near && parent.remote().dialled && !parent.remote().address.is_stream())
      outsiders.push_back(parent.remote().address);
  }
  for (const auto& [way, metered] : uplinks_) {
    if (way == used_ || (metered && !last_resort)) continue;
    const link::DialOptions& options = metered || gap == kProbeGapMax ? kFrugal : kPrompt;
    // A metered uplink makes one dial, which goes to others too once the first contacts have long been silent.
    const std::array kinds{contacts_.empty() ? saved_ : contacts_, outsiders.empty() ? saved_ : outsiders, lost};
    const std::size_t only = metered && gap == kProbeGapMax ? random_.below(kinds.size()) : 0;
    for (std::size_t kind = 0; kind < kinds.size(); ++kind) {
      if (!metered || kind == (kinds[only].empty() ? 0 : only)) dial_one(now, way, kinds[kind], options);
    }
  }
  // A free uplink may pass only TCP. The try can end up on the metered one, so an idle peer makes none.
  if (uses_metered() && wanted_at_ == now && !streams_.empty() && !std::ranges::all_of(uplinks_, &Uplink::metered))
    endpoint_.dial(now, streams_[random_.below(streams_.size())], kFrugal);
}

// The uplink in use still leads to others, so an answer only adds a connection.
void Paths::probe_unreached(Time now, const std::set<link::Address>& unreached) {
  if (unreached.empty() || now < std::max(probed_at_, sought_at_) + (wanted_at_ == now ? kSettleTime : kProbeGapMax))
    return;
  for (const auto& [way, metered] : uplinks_) {
    if (way == used_ || metered) continue;
    sought_at_ = now;
    dial_one(now, way, {unreached.begin(), unreached.end()}, kFrugal);
  }
}

void Paths::add_paths(Time now) {
  const fetch::Parents& parents = swarm_.fetcher().parents();
  if (now < add_at_ || std::ranges::none_of(parents, &fetch::Parent::active)) return;
  add_gap_ = std::clamp(add_gap_ * 3 / 2, kAddGapMin, kAddGapMax);
  add_at_ = now + add_gap_;
  const auto is_connected = [&](const link::Address& address) {
    return std::ranges::any_of(parents, [&](const fetch::Parent& it) { return it.remote().address == address; });
  };
  for (const auto& [way, metered] : uplinks_) {
    const auto serves = [&, by = way](const fetch::Parent& it) { return it.remote().address.way == by && it.active(); };
    if (way == used_ || metered || std::cmp_greater_equal(std::ranges::count_if(parents, serves), kParentsByUplink))
      continue;
    std::vector<link::Address> lacking = far_parents();
    std::erase_if(lacking, [&, by = way](const link::Address& it) { return is_connected(it.by(by)); });
    dial_one(now, way, lacking, kPrompt);
  }
  for (const fetch::Parent& parent : parents) {
    const auto others = lan_addresses_.find(parent.remote().id);
    if (others == lan_addresses_.end() || !parent.active()) continue;
    for (const link::Address& address : others->second) {
      if (!is_connected(address) && !is_connected(address.by(0))) endpoint_.dial(now, address, kPrompt);
    }
  }
}

// One by the uplink in use stays until the others have been made afresh.
void Paths::close_needless(Time now) {
  std::erase_if(lan_addresses_, [&](const auto& it) { return endpoint_.connections_with(it.first).empty(); });
  std::erase_if(seconds_, [&](const auto& second) {
    const auto& [peer, way] = second;
    const bool usable = way == link::kSecondPath || std::ranges::count(uplinks_, Uplink{way, false}) > 0;
    const bool is_needed = now < wanted_at_ + kKeptFor || blocked_since_ != kNever;
    if (usable && is_needed && (way != used_ || now < switched_at_ + kSettleTime)) return false;
    for (const link::ConnectionId connection : endpoint_.connections_with(peer)) {
      if (endpoint_.remote(connection).address.way == second.second) endpoint_.close(now, connection);
    }
    return true;
  });
}

// A caller may have reached a metered address, or the system may send IPv6 by a metered link. When the connection is
// made anew, the host gives the free uplink a head start.
void Paths::close_metered(Time now) {
  std::vector<link::ConnectionId> costly;
  for (const fetch::Parent& parent : swarm_.fetcher().parents()) {
    if (!parent.costs() || uses_metered() || swarm_.rules().all_metered) continue;
    const bool has_tried_others = parent.remote().address.is_stream() && parent.remote().dialled;
    if (!has_tried_others && (wanted_at_ == now || parent.neighbour->wants_news()))
      costly.push_back(parent.connection());
  }
  if (now > close_metered_at_ + kCloseMeteredGapMax) close_metered_gap_ = {};
  if (costly.empty() || now < close_metered_at_) return;
  close_metered_gap_ = std::clamp(2 * close_metered_gap_, kCloseMeteredGapMin, kCloseMeteredGapMax);
  close_metered_at_ = now + close_metered_gap_;
  for (const link::ConnectionId connection : costly) {
    endpoint_.send(now, connection, std::array{kTryOtherAddresses});
    try_other_addresses(now, connection);
  }
}

void Paths::try_other_addresses(Time now, link::ConnectionId connection) {
  const bool is_contact = std::ranges::count(contacts_, endpoint_.remote(connection).address) > 0;
  endpoint_.close(now, connection);
  if (!is_contact) return;
  for (const link::Address& contact : contacts_) endpoint_.dial(now, contact, kPrompt);
}

void Paths::review(Time now, Time blocked_since, bool has_stream, const std::set<link::Address>& unreached) {
  blocked_since_ = blocked_since;
  if (swarm_.assembler().wanting() && !swarm_.paused()) {
    if (now > std::exchange(wanted_at_, now) + kKeptFor) std::tie(add_at_, add_gap_) = std::pair(now, Duration{});
    try_other_lans(now);
    if (has_choice() || !lan_addresses_.empty()) add_paths(now);
  }
  if (has_choice()) note_members(), probe(now, has_stream);
  if (!has_stream) probe_unreached(now, unreached);
  close_needless(now);
  close_metered(now);
}

}  // namespace kestrel::node
