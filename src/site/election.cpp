#include "site/election.hpp"

#include <cmath>

namespace kestrel::site {
namespace {

using wire::Candidate;

// Candidates hear each other directly, so they need less time than other members to tell that one has gone.
constexpr Duration kTakeOverAfter = 1500ms, kForgetAfter = wire::SiteMessage::kAgeMax;
constexpr Duration kElectionTime = 120ms;
constexpr Duration kResignAfter = 15s, kResignFor = 60s;  // for a gateway that gets nothing
// Scores count quarters of a doubling. A member keeps its place until another is clearly faster.
constexpr double kScoreSteps = 4, kGatewayBonus = 8, kCandidateBonus = 3;

}  // namespace

bool Election::is_candidate(const link::PeerId& peer) const {
  return std::ranges::find(best_, peer, &Candidate::id) != best_.end();
}

bool Election::hear(Time now, const link::PeerId& member, std::span<const Candidate> list) {
  for (const Candidate& candidate : list) {
    if (candidate.id != own_id_ && now - candidate.alive_at < kForgetAfter) consider(candidate);
  }
  const auto place = [&](const auto& in) { return std::ranges::find(in, member, &Candidate::id) - in.begin(); };
  return place(list) < place(best_) && place(list) < std::ssize(list);
}

void Election::consider(const Candidate& candidate) {
  const auto known = std::ranges::find(best_, candidate.id, &Candidate::id);
  const bool is_new = known == best_.end();
  if (is_new) {
    best_.push_back(candidate);
  } else if (candidate.alive_at > known->alive_at) {
    const link::Address address = candidate.address.is_unicast() ? candidate.address : known->address;
    *known = {candidate.id, address, candidate.score, candidate.alive_at};
  }
  std::ranges::sort(best_, std::greater{}, [](const Candidate& c) { return std::tie(c.score, c.id); });
  best_.resize(std::min(best_.size(), wire::SiteMessage::kCandidatesMax));
  changed_ |= is_new && best_.front().id == candidate.id;
}

void Election::assume_office(Time now) {
  gateway_ = true;
  first_since_ = now - kElectionTime;
}

void Election::stand(Time now, const Standing& standing, const IsNeighbour& is_neighbour) {
  // Another member may reach what this one cannot.
  if (gateway_ && now - std::max(standing.gained_at, first_since_) > kResignAfter) resigned_until_ = now + kResignFor;

  std::erase_if(best_, [&](const Candidate& c) {
    return now - c.alive_at > kForgetAfter || (c.id == own_id_ && !standing.eligible);
  });
  const double bonus = gateway_ ? kGatewayBonus : is_candidate(own_id_) ? kCandidateBonus : 0;
  const double score = kScoreSteps * std::log2(1 + standing.uplink / 1e3) + bonus;
  if (standing.eligible) consider({own_id_, {}, static_cast<std::uint8_t>(now < resigned_until_ ? 0 : score), now});
  candidate_since_ = is_candidate(own_id_) ? std::min(candidate_since_, now) : kNever;

  const auto first = std::ranges::find_if(best_, [&](const Candidate& c) {
    return std::max(c.alive_at, candidate_since_) > now - kTakeOverAfter || !is_neighbour(c.id);
  });
  const bool is_first = first != best_.end() && first->id == own_id_;
  overtaken_at_ = gateway_ && !is_first ? std::min(overtaken_at_, now) : kNever;
  // At the start many take the job for a moment, and must give it up at once.
  const bool established = gateway_ && standing.eligible && now - first_since_ > kTakeOverAfter;
  if (established && !is_first && !has_successor()) return;
  first_since_ = is_first ? std::min(first_since_, now) : kNever;
  gateway_ = is_first && now - first_since_ >= kElectionTime;
}

// A member whose score falls drops off its own list, so nobody hears of the fall. Its old score can lead the others'
// lists until they forget it. So only a member that goes on standing will take over.
bool Election::has_successor() const {
  const auto own = std::ranges::find(best_, own_id_, &Candidate::id);
  return std::any_of(best_.begin(), own,
                     [&](const Candidate& c) { return c.alive_at > overtaken_at_ + kElectionTime; });
}

}  // namespace kestrel::site
