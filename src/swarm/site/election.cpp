#include "swarm/site/election.hpp"

#include <cmath>

namespace kestrel::site {
namespace {

using wire::Candidate;
using wire::Help;
using wire::SiteMessage;

// Candidates hear each other directly, so they need less time than other members to tell that one has gone.
constexpr Duration kTakeOverAfter = 1500ms, kForgetAfter = SiteMessage::kAgeMax;
constexpr Duration kElectionTime = 120ms, kDisplaceAfter = 1s;  // the second for a gateway that is feeding the site
// Scores count quarters of a doubling. A member keeps its place until another is clearly faster.
constexpr double kScoreSteps = 4, kGatewayBonus = 8, kCandidateBonus = 3;
constexpr double kDeputyBonus = 5;  // besides. In a large site some member that is idle always overrates its uplink
// Under the gateway's score. What a far slower member fetched would be slow to leave it.
constexpr double kDeputySlack = 11;
constexpr double kDefeatCost = 6;  // so that the next challenge is another member's
constexpr int kDefeatsMax = 2;
constexpr std::size_t kFallenMax = 16;
// One that loses packets inside the site is on its radio, where all that it fetches takes airtime from the others.
// The bonus is given only on proof, since a score that falls leaves a leader on the lists that is not one.
constexpr double kHearingBonus = 12, kHearingProved = 0.85, kHearingKept = 0.78, kDoubt = 0.8;
// One that loses next to nothing is wired, and wastes none of what crosses the link. A gateway is taken to be so until
// it has clearly lost more, or equals would take the job from each other.
constexpr double kWiredBonus = 18, kWiredLoss = 0.01, kWiredLossKept = 0.02, kWiredPackets = 120;
constexpr double kWiredUplinkMin = 125e3, kTellingRuns = 5;
constexpr double kIntakeMin = 100;  // of a gateway that is bringing something in

}  // namespace

bool Election::is_candidate(const link::PeerId& peer) const {
  return std::ranges::find(best_, peer, &Candidate::id) != best_.end();
}

std::span<const Candidate> Election::gateways() const {
  const auto is_fit = [&](const Candidate& c) {
    return &c == best_.data() || (has_deputies() && c.last_resort == best_.front().last_resort &&
                                  c.score + kDeputySlack >= best_.front().score);
  };
  return {best_.begin(), std::ranges::find_if_not(best_, is_fit)};
}

bool Election::is_deputy() const {
  const auto all = gateways();
  return !all.empty() && std::ranges::count(all.subspan(1), own_id_, &Candidate::id) > 0;
}

bool Election::hear(Time now, const link::PeerId& member, std::span<const Candidate> list) {
  for (const Candidate& candidate : list) {
    if (candidate.id != own_id_ && now - candidate.alive_at < kForgetAfter) consider(candidate);
  }
  // One whose score has fallen off the list can say so only by leaving itself out.
  if (is_candidate(member) && std::ranges::find(list, member, &Candidate::id) == list.end())
    consider({.id = member, .alive_at = now, .last_resort = true});
  const auto place = [&](const auto& in) { return std::ranges::find(in, member, &Candidate::id) - in.begin(); };
  const bool names_ghost = std::ranges::count(list, own_id_, &Candidate::id) > 0 && !is_candidate(own_id_);
  return names_ghost || (place(list) < place(best_) && place(list) < std::ssize(list));
}

void Election::consider(const Candidate& candidate) {
  const auto known = std::ranges::find(best_, candidate.id, &Candidate::id);
  const bool is_new = known == best_.end();
  const Help help_before = help();
  if (is_new) {
    // An old score would otherwise come back from others' lists, and keep a live member from watching the gateway.
    const auto is_later = [&](const Candidate& c) { return c.id == candidate.id && c.alive_at > candidate.alive_at; };
    if (std::ranges::any_of(fallen_, is_later)) return;
    best_.push_back(candidate);
  } else if (candidate.alive_at > known->alive_at) {
    const link::Address address = candidate.address.is_unicast() ? candidate.address : known->address;
    *known = candidate;
    known->address = address;
  }
  std::ranges::sort(best_, std::greater{}, [](const Candidate& c) {
    return std::make_tuple(!c.last_resort, !c.lags, c.wins, c.score, std::cref(c.id));
  });
  while (best_.size() > (has_deputies() ? SiteMessage::kCandidatesMax : SiteMessage::kCandidatesUsual)) {
    std::erase_if(fallen_, [&](const Candidate& c) { return c.id == best_.back().id; });
    if (fallen_.size() == kFallenMax) fallen_.erase(fallen_.begin());
    fallen_.push_back(best_.back());
    best_.pop_back();
  }
  changed_ |= best_.front().id == candidate.id && (is_new || help() != help_before);
}

void Election::assume_office(Time now) {
  gateway_ = true;
  first_since_ = now;
}

void Election::win() {
  wins_ = best_.empty() ? 1 : std::min(best_.front().wins + 1, UINT8_MAX);
  defeats_ = 0;
  gateway_ = true;
}

void Election::lose() {
  wins_ = 0;
  defeats_ = std::min(defeats_ + 1, kDefeatsMax);
}

double Election::hearing_bonus(const Standing& standing) {
  const auto [sent, heard] = standing.hearing;
  const double share = heard / (sent + 1), doubt = kDoubt / std::sqrt(sent + 1), lost = std::max(0.0, sent - heard);
  hears_well_ = hears_well_ ? share > kHearingKept : share - doubt > kHearingProved;
  const bool may_be_wired = lost - 2 * std::sqrt(lost) <= kWiredLossKept * sent;
  wired_ = wired_ || cabled_ ? may_be_wired : lost <= kWiredLoss * (sent - kWiredPackets);
  // A laptop may pass for wired by luck, so this puts it before a gateway that does.
  if (is_cabled()) return kHearingBonus + 2 * kWiredBonus;
  // The gateway is sent most, and so meets the first run of losses. The others may only have yet to meet theirs.
  if (gateway_ && std::max(sent, kWiredPackets) < kTellingRuns * standing.loss_gap) return kHearingBonus + kWiredBonus;
  const bool trusted = gateway_ && share > kHearingProved;
  return (hears_well_ || trusted ? kHearingBonus : 0) + (wired_ || (trusted && may_be_wired) ? kWiredBonus : 0);
}

std::uint8_t Election::score(const Standing& standing, double for_hearing) const {
  if (standing.stranded) return gateway_ ? 2 : 1;
  const double bonus = (gateway_                ? kGatewayBonus
                        : is_candidate(own_id_) ? kCandidateBonus
                                                : 0) +
                       (has_deputies() && is_candidate(own_id_) ? kDeputyBonus : 0) + for_hearing;
  return static_cast<std::uint8_t>(
      std::max(0.0, kScoreSteps * std::log2(1 + standing.uplink / 1e3) + bonus - kDefeatCost * defeats_));
}

void Election::stand(Time now, const Standing& standing, const IsNeighbour& is_neighbour) {
  // A way in is of no use beyond what the member can pass on. But where the site did worse without it, what
  // seemed its thin uplink was the others' downlinks.
  if (!standing.eligible || standing.stranded || (standing.uplink < standing.intake / 2 && !standing.recalled))
    wins_ = 0;
  if (!standing.eligible) defeats_ = 0;
  std::erase_if(best_, [&](const Candidate& c) {
    return now - c.alive_at > kForgetAfter || (c.id == own_id_ && !standing.eligible);
  });
  // No cable is that thin. Such a member may be the first with proof, and would then outrank a box that lacks only
  // that.
  const double for_hearing =
      std::min(hearing_bonus(standing), standing.uplink < kWiredUplinkMin ? kHearingBonus : rate::kUnlimited);
  // A laptop may have won only because the way in was idle just before. So a wired member has one more go.
  if (standing.eligible && wired_ && !had_rematch_ && !best_.empty() && best_.front().wins > wins_ &&
      score(standing, for_hearing) + kDefeatCost * defeats_ > best_.front().score) {
    wins_ = best_.front().wins;
    defeats_ = 0;
    had_rematch_ = true;
  }
  had_rematch_ &= standing.eligible;
  if (standing.eligible)
    consider({own_id_,
              {},
              score(standing, for_hearing),
              now,
              wins_,
              standing.help,
              standing.metered || standing.stranded,
              standing.lags});
  if (is_candidate(own_id_)) candidate_at_ = now;
  candidate_since_ = now - candidate_at_ < kTakeOverAfter / 2 ? std::min(candidate_since_, now) : kNever;

  const auto first = std::ranges::find_if(best_, [&](const Candidate& c) {
    return std::max(c.alive_at, candidate_since_) > now - kTakeOverAfter || !is_neighbour(c.id);
  });
  const bool is_first = first != best_.end() && first->id == own_id_;
  overtaken_at_ = gateway_ && !is_first ? std::min(overtaken_at_, now) : kNever;
  // The one that leads may have gone, or have no way in. So a gateway that is bringing data goes on until that one
  // does.
  if (gateway_ && !is_first && standing.eligible) {
    const bool established = now - first_since_ > kTakeOverAfter;  // at the start, many take the job for a moment
    if (established && standing.intake > kIntakeMin && standing.fed_inside_at < overtaken_at_) return;
    if (first != best_.end() && first->wins > wins_) lose();
  }
  first_since_ = is_first ? std::min(first_since_, now) : kNever;
  const bool displaces = first == best_.begin() && now - standing.fed_inside_at < kElectionTime;
  // One that is in a long run of losses seems to be alone.
  const bool deaf = standing.heard_at < first_since_;
  const Duration wait = deaf ? 2 * kTakeOverAfter : displaces ? kDisplaceAfter : kElectionTime;
  gateway_ = is_first && (gateway_ || now - first_since_ >= wait);
}

}  // namespace kestrel::site
