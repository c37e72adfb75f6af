#include "swarm/site.hpp"

#include <ranges>

namespace kestrel::swarm {
namespace {

constexpr std::uint8_t kList = link::first_byte(link::Channel::site), kRedirect = kList + 1;
constexpr std::size_t kCandidates = 3, kNewsFanOut = 8;
constexpr Duration kNearRtt = 25ms, kPollEvery = 25ms, kGossipEvery = 250ms, kAgeUnit = 50ms;
// Candidates hear each other directly, so they need less time than other members to tell that one has gone.
constexpr Duration kTakeOverAfter = 1500ms, kForgetAfter = 6s;
constexpr Duration kMeetingTimeMin = 100ms, kMeetingTimeMax = 150ms, kElectionTime = 120ms, kAnswerGap = 10ms;
constexpr Duration kDoubtfulRtt = 300ms, kMeasureEvery = 1s;
constexpr Duration kPatience = 3s, kResignAfter = 15s, kResignFor = 60s;
// Scores count quarters of a doubling. A member keeps its place until another is clearly faster.
constexpr double kScoreSteps = 4, kGatewayBonus = 8, kCandidateBonus = 3;
constexpr int kEnoughOutside = 16;  // neighbours that may serve this peer
constexpr double kRedirectsPerPoll = 0.02;
constexpr double kTrialsPerSecond = 2, kStandInsPerSecond = 0.25;  // among a member and its neighbours inside

}  // namespace

bool Site::is_near(const Neighbour& neighbour) const {
  if (state_.settings.site.empty() || neighbour.remote.site.empty()) return neighbour.path.rtt_min() < kNearRtt;
  const Duration close = std::max(2 * kNearRtt, outside_rtt_ / 3);
  // A queue on either's uplink can hide how close they are, so another member's word counts too. It can add to a site
  // but not found one, or one peer's bad measurement would bind all its neighbours for good.
  return state_.settings.site == neighbour.remote.site &&
         (neighbour.path.rtt_min() < close || (neighbour.vouched_for && member_rtt_ < close));
}

Reach Site::reach(Time now) const {
  const bool fetches = shares_link() ? gateway_ || now < standing_in_until_ : now >= alone_from_;
  if (!fetches) return trials_.trying() ? Reach::copies : Reach::inside;
  return trials_.trying() || now < ignores_claims_until_ ? Reach::anywhere : Reach::one_copy;
}

bool Site::is_candidate(const link::PeerId& peer) const {
  return std::ranges::find(best_, peer, &Candidate::id) != best_.end();
}

void Site::tell_candidates_soon() {
  for (const auto& neighbour : state_.neighbours) {
    if (!gateway_ && neighbour->near && is_candidate(neighbour->remote.id)) neighbour->report_soon(1);
  }
}

void Site::note_distance(const Neighbour& neighbour) {
  Duration& closest = neighbour.remote.site == state_.settings.site ? member_rtt_ : outside_rtt_;
  closest = std::min(closest, neighbour.path.rtt_min());
}

void Site::on_connected(Time now, Neighbour& neighbour) {
  note_distance(neighbour);
  neighbour.near = is_near(neighbour);
  met_outside_ |= !neighbour.near;
  neighbour.redirected = redirects(now, neighbour);  // its first news leaves before the next poll
  if (alone_from_ != kNever) return;
  const bool same_label = !state_.settings.site.empty() && state_.settings.site == neighbour.remote.site;
  alone_from_ =
      now + (same_label ? 0s
                        : std::clamp(neighbour.path.rtt() / 4,
                                     state_.settings.site.empty() ? Duration{} : kMeetingTimeMin, kMeetingTimeMax));
}

std::optional<std::vector<Site::Candidate>> Site::parse(Time now, ByteView message) {
  Reader in(message);
  in.u8();
  std::vector<Candidate> candidates;
  while (in.left() > 0 && candidates.size() < kCandidates) {
    candidates.push_back(
        {in.array<32>(), {in.array<16>(), in.fixed<std::uint16_t>()}, in.u8(), now - in.u8() * kAgeUnit});
  }
  return in.done() ? std::optional(std::move(candidates)) : std::nullopt;
}

Bytes Site::encode(Time now, std::uint8_t kind) const {
  Bytes message;
  Writer out(message);
  out.u8(kind);
  for (const Candidate& candidate : best_ | std::views::take(kind == kRedirect ? 1 : kCandidates)) {
    out.raw(candidate.id), out.raw(candidate.address.ip), out.fixed(candidate.address.port), out.u8(candidate.score);
    out.u8(static_cast<std::uint8_t>(std::min<Duration>(now - candidate.alive_at + kAgeUnit, kForgetAfter) / kAgeUnit));
  }
  return message;
}

void Site::on_message(Time now, Neighbour& from, ByteView message) {
  auto candidates = parse(now - from.path.rtt() / 2, message);
  if (!candidates) ++state_.malformed;
  if (!candidates || candidates->empty()) return;
  if (message[0] == kRedirect) return follow_redirect(now, from, candidates->front());
  from.vouched_for = true;
  if (!is_near(from)) return;
  for (Candidate& candidate : *candidates) {
    if (candidate.id == from.remote.id) candidate.address = from.remote.address;
    if (candidate.id != state_.endpoint.id() && now - candidate.alive_at < kForgetAfter) consider(candidate);
  }
  // A member that overrates its own place is put right at once.
  const auto place = [&](const auto& list) {
    return std::ranges::find(list, from.remote.id, &Candidate::id) - list.begin();
  };
  if (place(*candidates) < place(best_) && place(*candidates) < std::ssize(*candidates) &&
      now - answered_at_ > kAnswerGap) {
    state_.endpoint.send(now, from.connection, encode(now, kList));
    answered_at_ = now;
  }
}

void Site::follow_redirect(Time now, Neighbour& from, const Candidate& gateway) {
  from.redirects = true;
  const auto open = [](const auto& neighbour) { return !neighbour->near && !neighbour->redirects; };
  if (!wanting_ || !may_fetch_outside(now) || std::ranges::count_if(state_.neighbours, open) >= kEnoughOutside) return;
  if (gateway.address.is_unicast() && gateway.address.scope() >= from.remote.address.scope())
    state_.surroundings.seek(now, gateway.id, gateway.address);
}

// Many members that each found the shared uplink's rate for themselves would keep its queue full.
bool Site::redirects(Time now, const Neighbour& neighbour) const {
  return !neighbour.near && wanting_ && !may_fetch_outside(now) && !best_.empty() &&
         best_[0].id != state_.endpoint.id();
}

void Site::redirect(Time now) {
  for (const auto& neighbour : state_.neighbours) {
    neighbour->redirected = redirects(now, *neighbour);
    const bool is_new = !std::exchange(neighbour->was_redirected, neighbour->redirected);
    const bool due = is_new || state_.random.chance(kRedirectsPerPoll);
    if (neighbour->redirected && neighbour->wants_news && due &&
        best_[0].address.scope() >= neighbour->remote.address.scope())
      state_.endpoint.send(now, neighbour->connection, encode(now, kRedirect));
  }
}

void Site::consider(const Candidate& candidate) {
  const auto known = std::ranges::find(best_, candidate.id, &Candidate::id);
  const bool is_new = known == best_.end();
  if (is_new) {
    best_.push_back(candidate);
  } else if (candidate.alive_at > known->alive_at) {
    *known = candidate;
  }
  std::ranges::sort(best_, std::greater{}, [](const Candidate& c) { return std::tie(c.score, c.id); });
  best_.resize(std::min(best_.size(), kCandidates));
  changed_ |= is_new && best_.front().id == candidate.id;
}

void Site::survey(Time now) {
  for (const auto& neighbour : state_.neighbours) note_distance(*neighbour);
  const bool was_alone = !has_inside() && now >= alone_from_ && wanting_;
  Duration closest = 1s;
  inside_ = 0;
  for (const auto& neighbour : state_.neighbours) {
    neighbour->vouched_for |= is_candidate(neighbour->remote.id);
    neighbour->near = is_near(*neighbour);
    inside_ += neighbour->near ? 1 : 0;
    // Queues may have hidden how close it is, and nothing else need ever measure it again.
    const bool doubtful =
        !neighbour->near && neighbour->remote.site == state_.settings.site && neighbour->path.rtt_min() < kDoubtfulRtt;
    if (doubtful && wanting_ && now - neighbour->reported_at > kMeasureEvery) neighbour->report_soon(1);
    if (!neighbour->near) closest = std::min(closest, neighbour->path.rtt_min());
  }
  met_outside_ |= inside_ < state_.neighbours.size();
  patience_ = kPatience + 3 * closest;
  if (was_alone && has_inside() && met_outside_) gateway_ = true, first_since_ = now - kElectionTime;

  wanting_ = false;
  for (const auto& transfer : state_.transfers) {
    wanting_ |= transfer->wanting() && !transfer->blocked;
    content_at_ = std::max(content_at_, transfer->gained_at);
  }
  if (!wanting_ || content_at_ == kLongAgo) content_at_ = now;
  // A member may claim segments and never deliver them.
  if (now - content_at_ > kResignAfter) ignores_claims_until_ = now + kResignFor;
}

void Site::stand(Time now) {
  // Another member may reach what this one cannot.
  if (gateway_ && now - std::max(content_at_, first_since_) > kResignAfter) resigned_until_ = now + kResignFor;

  const link::PeerId& own = state_.endpoint.id();
  const bool eligible = wanting_ && has_inside() && met_outside_;
  std::erase_if(best_,
                [&](const Candidate& c) { return now - c.alive_at > kForgetAfter || (c.id == own && !eligible); });
  const double bonus = gateway_ ? kGatewayBonus : is_candidate(own) ? kCandidateBonus : 0;
  const double score = kScoreSteps * std::log2(1 + uplink_ / 1e3) + bonus;
  if (eligible) consider({own, {}, static_cast<std::uint8_t>(now < resigned_until_ ? 0 : score), now});
  candidate_since_ = is_candidate(own) ? std::min(candidate_since_, now) : kNever;

  const auto first = std::ranges::find_if(best_, [&](const Candidate& c) {
    const auto is_it = [&](const auto& neighbour) { return neighbour->remote.id == c.id; };
    return std::max(c.alive_at, candidate_since_) > now - kTakeOverAfter ||
           std::ranges::none_of(state_.neighbours, is_it);
  });
  const bool is_first = first != best_.end() && first->id == own;
  overtaken_at_ = gateway_ && !is_first ? std::min(overtaken_at_, now) : kNever;
  // At the start many take the job for a moment, and must give it up at once.
  const bool established = gateway_ && eligible && now - first_since_ > kTakeOverAfter;
  if (established && !is_first && !has_successor()) return;
  first_since_ = is_first ? std::min(first_since_, now) : kNever;
  gateway_ = is_first && now - first_since_ >= kElectionTime;
}

// A member whose score falls drops off its own list, so nobody hears of the fall. Its old score can lead the others'
// lists until they forget it. So only a member that goes on standing will take over.
bool Site::has_successor() const {
  const auto own = std::ranges::find(best_, state_.endpoint.id(), &Candidate::id);
  return std::any_of(best_.begin(), own,
                     [&](const Candidate& c) { return c.alive_at > overtaken_at_ + kElectionTime; });
}

// Members step forward a few at a time. All at once would swamp the link, and each with the same segments.
bool Site::steps_forward(Time now, double expected) {
  return may_fetch_outside(now) || state_.random.chance(expected / (inside_ + 1));
}

void Site::try_outside(Time now, double elapsed) {
  const Trials::Reading reading{
      .behind = now - behind_at_ < 250ms, .gateway = gateway_, .through = through_, .patience = patience_};
  if (trials_.review(now, reading) && steps_forward(now, kTrialsPerSecond * elapsed)) trials_.start(now, reading);
}

void Site::gossip(Time now) {
  const Bytes message = encode(now, kList);
  const bool involved = is_candidate(state_.endpoint.id()) || represents(now);
  for (const Candidate& candidate : best_) {
    if (involved && candidate.id != state_.endpoint.id())
      state_.surroundings.seek(now, candidate.id, candidate.address);
  }
  std::uint64_t left = inside_;
  std::uint64_t wanted = std::exchange(changed_, false) ? kNewsFanOut : 1;
  for (const auto& neighbour : state_.neighbours) {
    if (!neighbour->near) continue;
    const bool drawn = state_.random.below(left--) < wanted;
    wanted -= drawn ? 1 : 0;
    if (drawn || (involved && is_candidate(neighbour->remote.id)))
      state_.endpoint.send(now, neighbour->connection, message);
  }
  gossiped_at_ = now;
}

Time Site::poll(Time now, double through, double uplink) {
  if (now - polled_at_ < kPollEvery) return polled_at_ + kPollEvery;
  const double elapsed = std::min(1.0, to_seconds(now - std::exchange(polled_at_, now)));
  const Settings& settings = state_.settings;
  const double cap = std::min(settings.down_cap, settings.caps_exempt_site ? rate::kUnlimited : settings.up_cap);
  rate::smooth(uplink_, std::min(uplink, cap), elapsed, 1);
  rate::smooth(through_, through, elapsed, 1);
  survey(now);
  stand(now);
  if (now - content_at_ > patience_ && !may_fetch_outside(now) && steps_forward(now, kStandInsPerSecond * elapsed))
    standing_in_until_ = now + patience_;
  try_outside(now, elapsed);
  redirect(now);
  if (!best_.empty() && (changed_ || now - gossiped_at_ >= kGossipEvery)) gossip(now);
  if (now < alone_from_ && alone_from_ != kNever) return now + kPollEvery;
  return best_.empty() && !state_.wanting() && !trials_.trying() ? kNever
                                                                 : now + (shares_link() ? kPollEvery : 4 * kPollEvery);
}

}  // namespace kestrel::swarm
