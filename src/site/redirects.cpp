// How a Site sends outsiders to its gateway, and what it does when another site's members send it to theirs.
#include "site/site.hpp"

namespace kestrel::site {
namespace {

using wire::Candidate;
using wire::SiteMessage;

constexpr int kEnoughOutside = 16;  // neighbours that may serve this peer
constexpr Duration kRedirectGapFirst = 125ms, kRedirectGapMax = 1s;
constexpr Duration kAppealEvery = 250ms, kAppealLasts = 10s;

}  // namespace

bool Site::needs_outsiders(Time now) const {
  const auto open = [](const Member& member) { return !member.near && !member.redirect; };
  return wanting_ && may_fetch_outside(now) && std::ranges::count_if(members_, open) < kEnoughOutside;
}

void Site::follow_redirect(Time now, Member& from, const Candidate& gateway) {
  const bool dialable = gateway.address.is_meaningful_at(from.neighbour->remote().address);
  if (!from.redirect || from.redirect->gateway != gateway.id) {
    const Duration dial_time = dialable ? kAppealEvery + 3 * from.neighbour->path().rtt() : 0s;
    from.redirect = {gateway.id, now, now + dial_time};
  }
  from.redirect->heard_at = now;
  if (dialable && needs_outsiders(now))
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

// Many members that each found the shared uplink's rate for themselves would keep its queue full.
void Site::decide_redirect(Time now, Member& member) {
  const bool redirected = !member.near && is_sheltered(now) && now - member.appealed_at > kAppealLasts;
  if (std::exchange(member.redirected, redirected) == redirected) return;
  outputs_.on_redirected(member.neighbour->connection(), redirected);
  member.redirects_sent = 0;
}

bool Site::is_sheltered(Time now) const {
  const std::vector<Candidate>& best = election_.candidates();
  return wanting_ && !election_.is_gateway() && !trials_.trying() && (shares_link() || now < alone_from_) &&
         !best.empty() && best.front().id != own_id_;
}

void Site::redirect(Time now) {
  const bool sheltered = is_sheltered(now);
  for (Member& member : members_) {
    decide_redirect(now, member);
    wire::Neighbour& neighbour = *member.neighbour;
    if (!sheltered || member.near || !neighbour.wants_news() || now < member.redirect_at) continue;
    member.redirect_at = now + std::min(kRedirectGapMax, kRedirectGapFirst * ++member.redirects_sent);
    const std::vector<Candidate> gateway = shared_with(neighbour.remote(), {election_.candidates().front()});
    neighbour.send(now, SiteMessage{SiteMessage::Kind::redirect, gateway}.encode(now));
  }
}

}  // namespace kestrel::site
