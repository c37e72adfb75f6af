#include "swarm/serve/quota.hpp"

namespace kestrel::serve {
namespace {

// In standard deviations of the number that arrive. A sender stays under the need and tops up, unless it is eager.
constexpr double kCaution = 2, kEagerness = 1.2, kRecodingCaution = 1.5;
// One packet too many costs less than one more round trip.
constexpr double kSurplus = 0.4;
// Of what a group is likely to take. The rest is left for a second pass, which evens the groups out.
constexpr double kFirstPass = 0.95;
constexpr double kDoneUnder = 0.5;  // packets that a group lacks
constexpr int kRowsMax = 48;        // of one group, mixed in one pass over it

// Packets to send before the arrivals are likely to cover the need.
int packets_short(const Upload& upload, const rate::Loss& loss) {
  const double sent = upload.in_flight_total, arrives = 1 - loss.share;
  if (upload.need_total > sent) return static_cast<int>(upload.need_total - upload.in_flight_total);
  if (upload.need_total == 0) return 0;
  const double likely = sent * arrives + (upload.request.eager ? -kEagerness : kCaution) * loss.deviation(sent);
  const double short_by = upload.need_total + std::min(kSurplus, 2 * loss.share) - likely;
  return short_by > 0.05 ? std::max(1, static_cast<int>(short_by)) : 0;
}

// A rank lead is a sure lower bound on what this peer can add to a group. A packet beyond it is useless.
double lead_left(const Upload& upload, const rate::Loss& loss, const code::Decoder& unfinished, std::uint32_t group) {
  const double lead = static_cast<double>(unfinished.rank(group)) - upload.request.ranks[group];
  const double sent = upload.in_flight[group];
  // Groups are interleaved, so runs of losses hardly bunch within one.
  const double likely = sent * (1 - loss.share) + kRecodingCaution * rate::Loss{loss.share, 1}.deviation(sent) + 0.5;
  return lead - std::min(sent, likely);
}

// Those that are done are sent only the surplus at the very end.
double least_left(const Upload& upload, const rate::Loss& loss) {
  double most = -rate::kUnlimited;
  for (std::uint32_t group = 0; group < upload.in_flight.size(); ++group) {
    if (upload.request.need[group] > 0) most = std::max(most, upload.left(group, loss.share));
  }
  return std::min(most, kDoneUnder);
}

// One group after another, so that each is let go soon.
Quota from_excerpt(const Upload& upload, const rate::Loss& loss, int total) {
  const double least = least_left(upload, loss);
  for (std::uint32_t group = 0; group < upload.in_flight.size(); ++group) {
    const double left = upload.left(group, loss.share);
    if (upload.excerpt->group(group) && upload.request.need[group] > 0 && left >= least)
      return {group, std::clamp(static_cast<int>(left / (1 - loss.share)), 1, std::min(total, kRowsMax))};
  }
  return {};
}

}  // namespace

std::vector<std::uint32_t> next_groups(const Upload& upload, const rate::Loss& loss, std::size_t most) {
  const double least = least_left(upload, loss);
  std::vector<std::uint32_t> groups;
  for (const bool at_hand : {true, false}) {
    for (std::uint32_t group = 0; group < upload.in_flight.size() && groups.size() < most; ++group) {
      const bool due = upload.request.need[group] > 0 && upload.left(group, loss.share) >= least;
      if (due && (upload.excerpt->group(group) != nullptr) == at_hand) groups.push_back(group);
    }
  }
  return groups;
}

Quota next_quota(const Upload& upload, const rate::Loss& loss, const code::Decoder* unfinished) {
  const int total = packets_short(upload, loss);
  if (total == 0) return {};
  if (upload.excerpt) return from_excerpt(upload, loss, total);
  const bool following = unfinished != nullptr && upload.request.mode == Mode::follow;

  Quota best;
  double most = following ? 0 : -rate::kUnlimited;
  for (std::uint32_t group = 0; group < upload.in_flight.size(); ++group) {
    const bool wanted = upload.request.need[group] > 0 && (unfinished == nullptr || unfinished->rank(group) > 0);
    if (!following && !wanted) continue;
    const double left = following ? lead_left(upload, loss, *unfinished, group) : upload.left(group, loss.share);
    if (left <= most) continue;
    most = left;
    // A pass costs more in cache misses than in rows. Without a known lead, even the second recoded one may be useless.
    const double rows = following ? left : unfinished == nullptr ? kFirstPass * left / (1 - loss.share) : 1;
    best = {group, std::clamp(static_cast<int>(rows), 1, std::min(total, kRowsMax))};
  }
  return best;
}

}  // namespace kestrel::serve
