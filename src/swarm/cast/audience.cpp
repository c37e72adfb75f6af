#include "swarm/cast/audience.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kMembersMax = 16384, kSampleMax = 15;
constexpr double kBehindPackets = 1000, kLossKnownPackets = 4000;
constexpr double kReportsRemembered = 150, kMissedMax = 8, kCasterDeafShare = 0.72;
constexpr double kNearlyShare = 0.85, kNearlyShareOfSlow = 0.6;
constexpr double kDeafShare = 0.8, kBehindRatio = 1.25;  // of the middling member's survival, and of its lack

}  // namespace

double quantile(std::vector<double> values, double share) {
  if (values.empty()) return 0;
  const auto place = values.begin() + std::lround(std::ceil(share * static_cast<double>(values.size() - 1)));
  std::ranges::nth_element(values, place);
  return *place;
}

std::optional<Report> Audience::receive(Time now, const link::Address& from, const Envelope& envelope,
                                        ByteSpan datagram) {
  auto found = members_.find(envelope.member);
  std::optional<Cipher> fresh;
  if (found == members_.end() && members_.size() == kMembersMax) return std::nullopt;
  if (found == members_.end()) fresh = Cipher::of_member(suite_, key_, envelope.member);
  auto report = Report::parse((fresh ? *fresh : found->second.cipher).open(envelope, datagram));
  if (!report) return std::nullopt;
  if (fresh) {
    for (auto& [id, earlier] : members_) earlier.left = earlier.left || earlier.address == from;  // it has joined anew
    found = members_.emplace(envelope.member, Member{.cipher = std::move(*fresh), .left = true}).first;
  }
  Member& member = found->second;
  if (envelope.counter < member.next_serial) return std::nullopt;

  if (!fresh)
    missed_ += (std::min<double>(envelope.counter - member.next_serial, kMissedMax) - missed_) /
               std::min(++reports_, kReportsRemembered);
  member.next_serial = envelope.counter + 1;
  member.heard_at = now;
  member.address = from;
  size_ = size_ + (std::exchange(member.left, report->leaving) ? 1 : 0) - (report->leaving ? 1 : 0);
  member.hearing = report->hearing;
  member.end = report->end;
  member.lack = report->lack;
  member.usable = report->usable;
  member.behind = report->lack > lack_ + kBehindPackets;
  // When the rest have finished, its loss must not pass for an overflow.
  if (knows_loss_ && is_from_deaf(*report)) member.deaf_below = kDeafShare * (1 - loss_.share);
  if (report->stretch && 1 - report->hearing.share < member.deaf_below) report->stretch->counts = {};
  if (report->in_turn || sample_.size() < kSampleMax) {
    std::erase(sample_, envelope.member);
    sample_.push_back(envelope.member);
    if (sample_.size() > kSampleMax) sample_.pop_front();
  }
  return report;
}

void Audience::review(Time now, Counter counter, Duration patience, Duration short_patience) {
  std::erase_if(members_, [&](const auto& entry) { return now - entry.second.heard_at > patience; });
  size_ = 0;
  const auto lack_by = [&](const Member& one) {
    return one.lack - (1.0 * counter - one.end) * (1 - one.hearing.loss(loss_).share);
  };
  for (auto& [id, member] : members_) {
    const bool served = !member.behind && lack_by(member) <= 0;
    member.left = member.left || (served && now - member.heard_at > short_patience);
    size_ += member.left ? 0 : 1;
  }
  std::erase_if(sample_, [&](MemberId id) { return !members_.contains(id) || members_.at(id).left; });
  if (sample_.empty()) return;
  std::vector<const Member*> counted(sample_.size());
  std::ranges::transform(sample_, counted.begin(), [&](MemberId id) { return &members_.at(id); });
  const auto median = [&](auto value_of) {
    std::vector<double> values(counted.size());
    std::ranges::transform(counted, values.begin(), [&](const Member* one) { return value_of(*one); });
    return quantile(std::move(values), 0.5);
  };
  lack_ = median([](const Member& one) { return one.lack; });
  // One that hears better than the rest, and yet is behind them, cannot take what it hears.
  const double usual_lack = -median([&](const Member& one) { return -lack_by(one); });
  const double usual_loss = median([](const Member& one) { return one.hearing.share; });
  std::erase_if(counted, [&](const Member* one) {
    return one->hearing.share < usual_loss && lack_by(*one) > usual_lack + kBehindPackets;
  });
  // Of two halves, the better counts: the other then waits, whereas packets that nobody needs are lost for good.
  loss_ = {.share = -median([&](const Member& one) { return -one.hearing.loss(presumed_).share; }),
           .run = median([&](const Member& one) { return one.hearing.loss(presumed_).run; })};
  knows_loss_ = -median([](const Member& one) { return -one.hearing.sent; }) >= kLossKnownPackets;
}

double Audience::usable(double rate) const {
  std::vector<double> rates;
  rates.reserve(sample_.size());
  for (const MemberId id : sample_) rates.push_back(members_.at(id).usable);
  double least = rates.empty() ? rate::kUnlimited : quantile(rates, 0.5);
  // Where most are short of time, each segment that some leave for later costs all of those the reading of it.
  const double floor = (std::isfinite(least) ? kNearlyShareOfSlow : kNearlyShare) * std::min(rate, least);
  for (const double one : rates) least = one >= floor ? std::min(least, one) : least;
  return least;
}

bool Audience::is_from_deaf(const Report& report) const {
  return 1 - report.hearing.loss(loss_).share < kDeafShare * (1 - loss_.share);
}

bool Audience::hears_better() const {
  return reports_ >= kReportsRemembered / 2 && 1 / (1 + missed_) < kCasterDeafShare * (1 - loss_.share);
}

bool Audience::is_from_behind(const Report& report) const { return report.lack > kBehindRatio * lack_; }

}  // namespace kestrel::cast
