#include "site/inquiry.hpp"

namespace kestrel::site {
namespace {

constexpr Duration kGapFirst = 250ms;
constexpr std::size_t kNamedMax = 32;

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
    if (std::erase(left, one) > 0) named.push_back({one->remote().id, one->remote().address, 0, now});
  };
  name(outsiders.relay);
  if (!left.empty() && left.front()->path().rtt_best() * 4 > asker.path().rtt_best()) name(one_of_first(left, random));
  std::ranges::stable_sort(left, {}, [&](const wire::Neighbour* one) {
    return std::chrono::abs(one->path().rtt_best() - asker.path().rtt_best());
  });
  while (!left.empty() && named.size() < wire::SiteMessage::kCandidatesMax) name(one_of_first(left, random));
  return named;
}

bool Inquiry::take_up(const link::PeerId& peer) {
  if (std::ranges::count(named_, peer) > 0) return false;
  if (named_.size() == kNamedMax) named_.pop_front();
  named_.push_back(peer);
  return true;
}

}  // namespace kestrel::site
