#include "swarm/site/inquiry.hpp"

namespace kestrel::site {
namespace {

constexpr Duration kGapFirst = 250ms;
constexpr std::size_t kNamedMax = 32;
constexpr double kScoreSteps = 8;  // for each doubling of a round trip
constexpr int kFurthest = 4;       // times as far as the relay

wire::Neighbour* one_of_first(const std::vector<wire::Neighbour*>& ranked, Random& random) {
  return ranked[random.below(std::min(ranked.size(), Inquiry::kNearest))];
}

}  // namespace

std::vector<wire::Neighbour*> Inquiry::poll(Time now, const Outsiders& outsiders, Random& random) {
  if (outsiders.all.empty()) return {};
  wire::Neighbour *nearest = outsiders.all.front(), *relay = outsiders.relay != nullptr ? outsiders.relay : nearest;
  const Standing standing{nearest->connection(), relay->connection()};
  if (std::exchange(standing_, standing) != standing) gap_ = kGapFirst;
  if (now - asked_at_ < gap_) return {};
  asked_at_ = now;
  gap_ = std::max(kGapFirst, gap_ * 3 / 2);
  wire::Neighbour* other = random.chance(0.5) ? relay : one_of_first(outsiders.all, random);
  return other == nearest ? std::vector{nearest} : std::vector{nearest, other};
}

// It names its own relay, one of its nearest, and one that is about as far from it as the asker is.
std::vector<wire::Candidate> Inquiry::answer(Time now, const wire::Neighbour& asker, Outsiders outsiders,
                                             Random& random) {
  std::vector<wire::Neighbour*>& left = outsiders.all;
  std::erase(left, &asker);
  std::vector<wire::Candidate> named;
  const auto name = [&](const wire::Neighbour* one) {
    if (std::erase(left, one) == 0) return;
    const auto score = static_cast<std::uint8_t>(kScoreSteps * std::log2(1 + 1e3 * to_seconds(one->path().rtt_best())));
    named.push_back({one->remote().id, one->remote().address, score, now});
  };
  name(outsiders.relay);
  if (!left.empty() && left.front()->path().rtt_best() * 4 > asker.path().rtt_best()) name(one_of_first(left, random));
  std::ranges::stable_sort(left, {}, [&](const wire::Neighbour* one) {
    return std::chrono::abs(one->path().rtt_best() - asker.path().rtt_best());
  });
  while (!left.empty() && named.size() < wire::SiteMessage::kCandidatesUsual) name(one_of_first(left, random));
  return named;
}

bool Inquiry::take_up(Time now, const wire::Neighbour& teller, const wire::Candidate& named, Duration relay_rtt) {
  const Duration at_most = teller.path().rtt_best() + from_seconds(std::exp2(named.score / kScoreSteps) / 1e3);
  if (at_most > kFurthest * relay_rtt || now - dialled_at_ < at_most / 4) return false;
  if (std::ranges::count(named_, named.id) > 0) return false;
  dialled_at_ = std::max(dialled_at_ + at_most / 4, now - at_most / 2);
  if (named_.size() == kNamedMax) named_.pop_front();
  named_.push_back(named.id);
  return true;
}

}  // namespace kestrel::site
