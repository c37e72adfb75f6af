// How a Site sends outsiders to its gateway, and how it finds other sites' gateways.
#include "swarm/site/site.hpp"

namespace kestrel::site {
namespace {

using wire::Candidate;
using wire::SiteMessage;

constexpr int kEnoughOutside = 16, kEnoughIfSupplied = 6;  // neighbours that may serve this peer
constexpr Duration kRedirectGapFirst = 125ms, kRedirectGapMax = 1s;
constexpr Duration kAppealEvery = 250ms, kAppealLasts = 10s;
constexpr Duration kInquireEvery = 100ms, kSilentAfter = 3s;

}  // namespace

bool Site::needs_outsiders(Time now) const {
  const auto open = [](const Member& member) { return !member.near && !member.redirect; };
  return wanting_ && may_fetch_outside(now) &&
         std::ranges::count_if(members_, open) < (is_short(now) ? kEnoughOutside : kEnoughIfSupplied);
}

void Site::follow_redirect(Time now, Member& from, const Candidate& gateway) {
  const bool dialable = gateway.address.is_meaningful_at(from.neighbour->remote().address);
  if (!from.redirect || from.redirect->gateway != gateway.id) {
    const Duration dial_time = dialable ? kAppealEvery + 3 * from.neighbour->path().rtt() : 0s;
    from.redirect = {gateway.id, now, now + dial_time};
  }
  from.redirect->heard_at = now;
  outputs_.on_sent_on(now, from.neighbour->connection(), gateway);
  if (dialable && (needs_outsiders(now) || from.neighbour->path().rtt_best() < nearest_within_))
    outputs_.seek(now, gateway.id, gateway.address.heard_from(from.neighbour->remote().address));
}

// Asks one member of each site whose gateway is out of reach to serve this peer in its place.
void Site::appeal(Time now) {
  const auto stands = [&](const Member& member) {
    return member.redirect && now - member.redirect->heard_at < kAppealLasts;
  };
  for (Member& member : members_) {
    if (!stands(member) || now < member.redirect->appeal_at) continue;
    member.redirect->appeal_at = now + kAppealEvery;
    const link::PeerId& gateway = member.redirect->gateway;
    const Member& first =
        *std::ranges::find_if(members_, [&](const Member& m) { return stands(m) && m.redirect->gateway == gateway; });
    if (&first == &member && find(gateway) == nullptr && needs_outsiders(now))
      member.neighbour->send(now, SiteMessage{SiteMessage::Kind::appeal, {{gateway, {}, 0, now}}}.encode(now));
  }
}

Inquiry::Outsiders Site::outsiders(Time now) const {
  Inquiry::Outsiders found;
  for (const Member& member : members_) {
    wire::Neighbour* one = member.neighbour.get();
    const bool redirects = member.redirect && now - member.redirect->heard_at < kAppealLasts;
    if (member.near || redirects || one->remote().unanswered_since < now - kSilentAfter) continue;
    found.all.push_back(one);
    if (one->connection() == relay_) found.relay = one;
  }
  std::ranges::stable_sort(found.all, {}, [](const wire::Neighbour* one) { return one->path().rtt_best(); });
  return found;
}

// Being fed by another member does not end it, or it would take the job straight back from a metered one.
bool Site::is_stranded(Time now) const {
  return (stranded_ || has_run_dry(now)) && std::ranges::none_of(members_, [&](const Member& member) {
           return !member.near && member.neighbour->remote().unanswered_since >= now - kSilentAfter;
         });
}

bool Site::is_among_nearest(link::ConnectionId connection) const {
  return std::ranges::count(nearest_, connection) > 0;
}

// Where there are no sites, links are seldom shared, and random neighbours serve best.
void Site::inquire(Time now) {
  if (now - inquired_at_ < kInquireEvery) return;
  inquired_at_ = now;
  nearest_within_ = {};
  nearest_.clear();
  if (!wanting_ || !may_fetch_outside(now)) return;
  if (!shares_link() && std::ranges::none_of(members_, [](const Member& m) { return m.redirect.has_value(); })) return;
  const Inquiry::Outsiders known = outsiders(now);
  if (known.all.empty()) return;
  for (const wire::Neighbour* one : known.all) {
    if (nearest_.size() < Inquiry::kNearest || one == known.relay) nearest_.push_back(one->connection());
  }
  nearest_within_ = (known.relay != nullptr ? known.relay : known.all.front())->path().rtt_best() * 5 / 4;
  for (wire::Neighbour* asked : inquiry_.poll(now, known, random_))
    asked->send(now, SiteMessage{SiteMessage::Kind::ask}.encode(now));
}

void Site::on_inquiry(Time now, wire::Neighbour& from, const SiteMessage& message) {
  if (message.kind == SiteMessage::Kind::ask) {
    const std::vector<Candidate> named =
        shared_with(from.remote(), Inquiry::answer(now, from, outsiders(now), random_));
    return from.send(now, SiteMessage{SiteMessage::Kind::nearby, named}.encode(now));
  }
  for (const Candidate& named : shared_with(from.remote(), message.candidates)) {
    const bool wanted = nearest_within_ > 0s && named.id != own_id_ && find(named.id) == nullptr;
    if (wanted && named.address.is_unicast() && inquiry_.take_up(now, from, named, nearest_within_))
      outputs_.seek(now, named.id, named.address.heard_from(from.remote().address));
  }
}

// Many members that each found the shared uplink's rate for themselves would keep its queue full.
void Site::decide_redirect(Time now, Member& member) {
  const bool redirected = !member.near && is_sheltered(now) && now - member.appealed_at > kAppealLasts;
  if (std::exchange(member.redirected, redirected) == redirected) return;
  outputs_.on_redirected(member.neighbour->connection(), redirected);
  member.redirects_sent = 0;
}

bool Site::is_sheltered(Time now) const {
  const std::vector<Candidate>& best = election_.candidates();
  if (!wanting_ || best.empty() || election_.help() == wire::Help::serving) return false;
  if (election_.help() == wire::Help::relieving) return is_leader(own_id_) && inside_ > 0;
  return !leads() && !trials_.trying() && (shares_link() || now < alone_from_);
}

// An outsider is sent to the same member for as long as that is a neighbour.
Candidate Site::server_for(Time now, const Member& outsider) const {
  if (!is_leader(own_id_)) return election_.candidates().front();
  const Member& drawn = std::ranges::max(members_, {}, [&](const Member& member) {
    return std::pair(member.near, Random::mix(member.neighbour->remote().salt ^ outsider.neighbour->remote().salt));
  });
  const link::Remote& mate = drawn.neighbour->remote();
  return {mate.id, mate.address, 0, now, 0, outsider.redirected ? wire::Help::relieving : wire::Help::none};
}

void Site::redirect(Time now) {
  const bool sheltered = is_sheltered(now);
  for (Member& member : members_) {
    decide_redirect(now, member);
    wire::Neighbour& neighbour = *member.neighbour;
    if (!sheltered || member.near || !neighbour.wants_news() || now < member.redirect_at) continue;
    member.redirect_at = now + std::min(kRedirectGapMax, kRedirectGapFirst * ++member.redirects_sent);
    const std::vector<Candidate> gateway = shared_with(neighbour.remote(), {server_for(now, member)});
    neighbour.send(now, SiteMessage{SiteMessage::Kind::redirect, gateway}.encode(now));
  }
}

}  // namespace kestrel::site
