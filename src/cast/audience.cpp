#include "cast/audience.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kMembersMax = 16384;
constexpr double kMemoryPackets = 10'000, kPriorPackets = 600;
// The cast is made for this share of the members from the bottom, and one that hears under kLaggingShare of what they
// do is served after the rest. So no one member can cost the others more than that.
constexpr double kPacedFor = 0.25, kLaggingShare = 0.93;
constexpr double kSurvivalMin = 0.1;

}  // namespace

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto place = values.begin() + std::lround(std::ceil(share * static_cast<double>(values.size() - 1)));
  std::ranges::nth_element(values, place);
  return *place;
}

std::optional<Audience::Heard> Audience::receive(Time now, const Envelope& envelope, ByteSpan datagram) {
  auto found = members_.find(envelope.member);
  std::optional<Cipher> fresh;
  if (found == members_.end() && members_.size() == kMembersMax) return std::nullopt;
  if (found == members_.end()) fresh = Cipher::of_member(suite_, key_, envelope.member);
  auto report = Report::parse((fresh ? *fresh : found->second.cipher).open(envelope, datagram));
  if (!report) return std::nullopt;
  if (fresh) found = members_.emplace(envelope.member, Member{.cipher = std::move(*fresh), .left = true}).first;
  Member& member = found->second;
  if (envelope.counter < member.next_serial) return std::nullopt;

  member.next_serial = envelope.counter + 1;
  member.heard_at = now;
  size_ = size_ + (std::exchange(member.left, report->leaving) ? 1 : 0) - (report->leaving ? 1 : 0);
  member.urgent = report->urgent;
  const Timing before = std::exchange(member.cast, report->cast);
  if (member.cast.sent > before.sent) {
    const double sent = member.cast.sent - before.sent, kept = std::exp(-sent / kMemoryPackets);
    member.sent = kept * member.sent + sent;
    member.heard = kept * member.heard + std::clamp(1.0 * member.cast.heard - before.heard, 0.0, sent);
  }
  return Heard{std::move(*report), survival_of(member) < kLaggingShare * survival_};
}

double Audience::survival_of(const Member& member) const {
  return (member.heard + kPriorPackets * mean_survival_) / (member.sent + kPriorPackets);
}

void Audience::review(Time now, Duration patience) {
  std::erase_if(members_, [&](const auto& entry) { return now - entry.second.heard_at > patience; });
  size_ = urgent_ = 0;
  double sent = 0, heard = 0;
  for (const auto& [id, member] : members_) {
    if (member.left) continue;
    ++size_;
    urgent_ += member.urgent ? 1 : 0;
    sent += member.sent;
    heard += member.heard;
  }
  if (sent < kPriorPackets / 4) return;
  mean_survival_ = heard / sent;
  std::vector<double> survivals;
  for (const auto& [id, member] : members_) {
    if (!member.left) survivals.push_back(survival_of(member));
  }
  survival_ = std::max(quantile(std::move(survivals), kPacedFor), kSurvivalMin);
}

}  // namespace kestrel::cast
