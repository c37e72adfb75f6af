#include "site/site.hpp"

namespace kestrel::site {
namespace {

using wire::Candidate;
using wire::SiteMessage;

constexpr std::size_t kNewsFanOut = 8;
constexpr Duration kPollEvery = 25ms, kGossipEvery = 250ms, kAnswerGap = 10ms, kMeasureEvery = 1s;
constexpr Duration kMeetingTimeMin = 100ms, kMeetingTimeMax = 150ms;
constexpr Duration kPatience = 3s;
constexpr int kEnoughOutside = 16;  // neighbours that may serve this peer
constexpr double kRedirectsPerPoll = 0.02;
constexpr double kTrialsPerSecond = 2, kStandInsPerSecond = 0.25;  // among a member and its neighbours inside

// The list without the addresses that mean something else, or nothing, to the peer at the other end.
std::vector<Candidate> shared_with(const link::Remote& remote, std::vector<Candidate> list) {
  for (Candidate& candidate : list) {
    if (!candidate.address.is_meaningful_at(remote.address)) candidate.address = {};
  }
  return list;
}

}  // namespace

Reach Site::reach(Time now) const {
  const bool fetches = shares_link() ? election_.is_gateway() || now < standing_in_until_ : now >= alone_from_;
  if (!fetches) return trials_.trying() ? Reach::copies : Reach::inside;
  return trials_.trying() ? Reach::anywhere : Reach::one_copy;
}

Policy Site::policy(Time now) const {
  return {
      .reach = reach(now), .has_inside = inside_ > 0, .shares_link = shares_link(), .gateway = election_.is_gateway()};
}

void Site::on_claimed() {
  if (election_.is_gateway()) return;
  for (Member& member : members_) {
    if (member.near && is_candidate(member.neighbour->remote().id)) member.neighbour->report_soon(1);
  }
}

bool Site::seems_near(const Member& member) const {
  const wire::Neighbour& neighbour = *member.neighbour;
  return locality_.is_near(neighbour.remote().site, neighbour.path().rtt_min(), member.vouched_for);
}

void Site::measure(const Member& member) {
  locality_.add_sample(member.neighbour->remote().site, member.neighbour->path().rtt_min());
}

void Site::place(Member& member) {
  const bool near = seems_near(member);
  if (std::exchange(member.near, near) != near) outputs_.on_side_changed(member.neighbour->connection(), near);
}

void Site::add(Time now, std::shared_ptr<wire::Neighbour> neighbour) {
  Member& member = members_.add(neighbour->connection(), {neighbour});
  measure(member);
  place(member);
  met_outside_ |= !member.near;
  decide_redirect(now, member);  // its first news leaves before the next poll
  if (alone_from_ != kNever) return;
  const Duration meeting_time =
      std::clamp(neighbour->path().rtt() / 4, locality_.labelled() ? kMeetingTimeMin : Duration{}, kMeetingTimeMax);
  alone_from_ = now + (locality_.shares_label(neighbour->remote().site) ? 0s : meeting_time);
}

bool Site::on_message(Time now, link::ConnectionId connection, ByteView message) {
  Member& from = members_.at(connection);
  auto parsed = SiteMessage::parse(now - from.neighbour->path().rtt() / 2, message);
  if (!parsed || parsed->candidates.empty()) return parsed.has_value();
  if (parsed->kind == SiteMessage::Kind::redirect) {
    follow_redirect(now, from, parsed->candidates.front());
  } else {
    hear_list(now, from, std::move(parsed->candidates));
  }
  return true;
}

void Site::hear_list(Time now, Member& from, std::vector<Candidate> list) {
  from.vouched_for = true;
  if (!seems_near(from)) return;
  const link::Remote& remote = from.neighbour->remote();
  list = shared_with(remote, std::move(list));
  for (Candidate& candidate : list) {
    if (candidate.id == remote.id) candidate.address = remote.address;
  }
  // A member that overrates its own place is put right at once.
  if (election_.hear(now, remote.id, list) && now - answered_at_ > kAnswerGap) {
    send_list(now, *from.neighbour);
    answered_at_ = now;
  }
}

void Site::send_list(Time now, wire::Neighbour& to) const {
  to.send(now, SiteMessage{SiteMessage::Kind::list, shared_with(to.remote(), election_.candidates())}.encode(now));
}

void Site::gossip(Time now) {
  const bool involved = is_candidate(own_id_) || represents(now);
  for (const Candidate& candidate : election_.candidates()) {
    if (involved && candidate.address.is_unicast()) outputs_.seek(now, candidate.id, candidate.address);
  }
  std::uint64_t left = inside_;
  std::uint64_t wanted = election_.take_change() ? kNewsFanOut : 1;
  for (Member& member : members_) {
    if (!member.near) continue;
    assert(left > 0);
    const bool drawn = random_.below(left--) < wanted;
    wanted -= drawn ? 1 : 0;
    if (drawn || (involved && is_candidate(member.neighbour->remote().id))) send_list(now, *member.neighbour);
  }
  gossiped_at_ = now;
}

void Site::follow_redirect(Time now, Member& from, const Candidate& gateway) {
  from.redirects = true;
  const auto open = [](const Member& member) { return !member.near && !member.redirects; };
  if (!wanting_ || !may_fetch_outside(now) || std::ranges::count_if(members_, open) >= kEnoughOutside) return;
  if (gateway.address.is_meaningful_at(from.neighbour->remote().address))
    outputs_.seek(now, gateway.id, gateway.address);
}

// Many members that each found the shared uplink's rate for themselves would keep its queue full.
void Site::decide_redirect(Time now, Member& member) {
  const std::vector<Candidate>& best = election_.candidates();
  const bool redirected =
      !member.near && wanting_ && !may_fetch_outside(now) && !best.empty() && best.front().id != own_id_;
  if (std::exchange(member.redirected, redirected) != redirected)
    outputs_.on_redirected(member.neighbour->connection(), redirected);
}

void Site::redirect(Time now) {
  for (Member& member : members_) {
    decide_redirect(now, member);
    const bool is_new = !std::exchange(member.was_redirected, member.redirected);
    const bool due = is_new || random_.chance(kRedirectsPerPoll);
    wire::Neighbour& neighbour = *member.neighbour;
    if (!member.redirected || !neighbour.wants_news() || !due) continue;
    const Candidate& gateway = election_.candidates().front();
    if (gateway.address.is_meaningful_at(neighbour.remote().address))
      neighbour.send(now, SiteMessage{SiteMessage::Kind::redirect, {gateway}}.encode(now));
  }
}

void Site::survey(Time now) {
  for (const Member& member : members_) measure(member);
  const bool was_alone = inside_ == 0 && now >= alone_from_ && wanting_;
  Duration closest = 1s;
  inside_ = 0;
  for (Member& member : members_) {
    wire::Neighbour& neighbour = *member.neighbour;
    member.vouched_for |= is_candidate(neighbour.remote().id);
    place(member);
    inside_ += member.near ? 1 : 0;
    if (member.near) continue;
    closest = std::min(closest, neighbour.path().rtt_min());
    // Nothing else need ever measure a doubtful one again.
    const bool doubtful = locality_.may_be_near(neighbour.remote().site, neighbour.path().rtt_min());
    if (doubtful && wanting_ && now - neighbour.reported_at() > kMeasureEvery) neighbour.report_soon(1);
  }
  met_outside_ |= inside_ < members_.size();
  patience_ = kPatience + 3 * closest;
  if (was_alone && inside_ > 0 && met_outside_) election_.assume_office(now);
}

void Site::take_demand(Time now, const Demand& demand) {
  wanting_ = demand.wanting;
  content_at_ = std::max(content_at_, demand.gained_at);
  if (!wanting_ || content_at_ == kLongAgo) content_at_ = now;
}

// Members step forward a few at a time. All at once would swamp the link, and each with the same segments.
bool Site::steps_forward(Time now, double expected) {
  return may_fetch_outside(now) || random_.chance(expected / (inside_ + 1));
}

void Site::try_outside(Time now, double elapsed) {
  const Trials::Reading reading{.behind = now - behind_at_ < 250ms,
                                .gateway = election_.is_gateway(),
                                .through = through_,
                                .patience = patience_};
  if (trials_.review(now, reading) && steps_forward(now, kTrialsPerSecond * elapsed)) trials_.start(now, reading);
}

Time Site::poll(Time now, const Demand& demand) {
  if (now - polled_at_ < kPollEvery) return polled_at_ + kPollEvery;
  const double elapsed = std::min(1.0, to_seconds(now - std::exchange(polled_at_, now)));
  const double cap = std::min(caps_.down, caps_.exempt_site ? rate::kUnlimited : caps_.up);
  rate::smooth(uplink_, std::min(demand.uplink, cap), elapsed, 1);
  rate::smooth(through_, demand.through, elapsed, 1);
  survey(now);
  take_demand(now, demand);
  const auto is_neighbour = [&](const link::PeerId& peer) {
    return std::ranges::any_of(members_, [&](const Member& member) { return member.neighbour->remote().id == peer; });
  };
  election_.stand(now, {wanting_ && inside_ > 0 && met_outside_, uplink_, content_at_}, is_neighbour);
  if (now - content_at_ > patience_ && !may_fetch_outside(now) && steps_forward(now, kStandInsPerSecond * elapsed))
    standing_in_until_ = now + patience_;
  try_outside(now, elapsed);
  redirect(now);

  const bool has_candidates = !election_.candidates().empty();
  if (has_candidates && (election_.changed() || now - gossiped_at_ >= kGossipEvery)) gossip(now);
  if (now < alone_from_ && alone_from_ != kNever) return now + kPollEvery;
  if (!has_candidates && !demand.lacking && !trials_.trying()) return kNever;
  return now + (shares_link() ? kPollEvery : 4 * kPollEvery);
}

}  // namespace kestrel::site
