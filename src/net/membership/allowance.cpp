#include "net/membership/allowance.hpp"

#include <cmath>
#include <limits>
#include <utility>

namespace kestrel::membership {
namespace {

// A first copy earns a ninth of its size, so that control traffic is a tenth of all. A quarter of that is advanced,
// which on a fast link admits a large crowd before any limit is felt.
constexpr double kAdvanceShare = 1.0 / 36, kFirstCopyShare = 1.0 / 12, kLaterShare = 0.5;
// A small bundle's share would keep a crowd waiting longer than the copy takes, so two seconds of the link are advanced
// too.
constexpr double kAdvanceSeconds = 2;
constexpr double kCallerBytes = 1000;  // that it draws at once: a reply, addresses, and the first report
constexpr double kReplyMemorySeconds = 0.25;
constexpr double kDeliveredForCopy = 1.25;  // with headers, and packets that add nothing
constexpr double kAdvanceBytesMin = 6e3, kAdvanceBytesMax = 32e6, kLaterAdvanceBytes = 256e3;
constexpr double kReceivedShare = 1.0 / 16;              // for the reports that a fast download needs
constexpr double kRateMin = 100;                         // bytes a second, so that a debt ends even if data has stalled
constexpr double kIdleGrowth = 4, kIdleSecondsMax = 10;  // of that, in each second that no child asks
constexpr double kDebtShare = 1.0 / 4;                   // of the advance
constexpr double kNeighbourBytes = 2e3;                  // for its handshake and its first reports
constexpr double kLinkRateGain = 1.0 / 8, kUnlimited = std::numeric_limits<double>::infinity();
constexpr Duration kServingLasts = 2s, kShortBreak = 2s, kRefillTime = 4s, kLinkMemory = 2min;
constexpr std::size_t kExcusedMax = 32, kAnswersMax = 17;
constexpr Duration kExcusedGap = 500ms, kExcuseMemory = 5min;
constexpr Duration kRampTime = 6s;  // for which rate control may call a link full while it is still speeding up

}  // namespace

void Allowance::set_upload(Time now, const Upload& upload) {
  settle(now);
  const bool is_new_copy = upload.source_edition > upload_.source_edition;
  const bool kept_crowd_waiting = is_first_copy() && short_for(now) > kRampTime;
  first_copy_left_ -= upload.arrived_bytes - upload_.arrived_bytes;
  // That crowd would otherwise be let in all at once.
  if (kept_crowd_waiting && !is_first_copy() && !link_rate_) link_rate_ = kLaterShare * delivered_peak_, full_at_ = now;
  upload_ = upload;
  if (is_new_copy) {
    first_copy_left_ = kDeliveredForCopy * static_cast<double>(upload.source_bytes);
    credit_ = advance();
  }
  raise_peak(upload.delivered);
  if (now - full_at_ > kLinkMemory) link_rate_.reset();
  if (link_rate_) link_rate_ = std::max(*link_rate_, kLaterShare * upload.delivered);
  if (!upload.full) return;
  if (now - std::exchange(full_at_, now) > kShortBreak) full_since_ = now;
  if (now - full_since_ < kRampTime) return;
  link_rate_ = std::lerp(link_rate_.value_or(upload.delivered), upload.delivered, kLinkRateGain);
  delivered_peak_ = std::min(delivered_peak_, *link_rate_);  // the link may have changed
}

// A crowd's own handshakes show a fast link seconds before rate control has found it.
void Allowance::on_reply_delivered(Time now, const link::PeerId& caller) {
  // Its next dial is a new one, as after a restart.
  if (const auto excused = excused_.find(caller); excused != excused_.end()) excused->second.answers = 0;
  const double kept = std::exp(-to_seconds(now - std::exchange(replied_at_, now)) / kReplyMemorySeconds);
  replies_rate_ = kept * replies_rate_ + kCallerBytes / kReplyMemorySeconds;
  raise_peak(replies_rate_);
}

void Allowance::raise_peak(double bytes_per_second) {
  const double before = advance();
  delivered_peak_ = std::max(delivered_peak_, bytes_per_second);
  credit_ += advance() - before;
}

double Allowance::advance() const {
  if (first_copy_left_ > 0) {
    const double of_copy = kAdvanceShare * static_cast<double>(upload_.source_bytes);
    return std::clamp(std::max(of_copy, kAdvanceSeconds * delivered_peak_), kAdvanceBytesMin, kAdvanceBytesMax);
  }
  return std::clamp(link_rate_.value_or(kLaterAdvanceBytes), kAdvanceBytesMin, kLaterAdvanceBytes);
}

std::size_t Allowance::neighbours_affordable() const { return static_cast<std::size_t>(advance() / kNeighbourBytes); }

// In bytes a second.
double Allowance::rate(Time now) const {
  const bool first_copy = first_copy_left_ > 0;
  const double link_share = link_rate_ ? kLaterShare * *link_rate_ : kUnlimited;
  // A few thin children, or a small update, leave most of what the link has been seen to carry.
  const bool is_full = link_rate_ && !upload_.has_room();  // earlier it may only seem so
  const double spare = is_full ? 0 : delivered_peak_ - 2 * upload_.delivered;
  if (now - served_at_ <= kServingLasts)
    return first_copy ? std::max(kFirstCopyShare * upload_.delivered, spare) : link_share;
  const double refill = advance() / to_seconds(kRefillTime);
  const double limit = std::max(link_share, refill);  // a flooded link seems to have next to no rate
  if (!first_copy) return limit;
  if (short_since_ == kNever) return refill;
  // A crowd that has only just come has had no time to ask.
  const double idle_seconds = to_seconds(now - std::max(served_at_, short_since_) - kServingLasts);
  return std::min(limit,
                  std::max(spare / 2, kRateMin * std::pow(kIdleGrowth, std::min(idle_seconds, kIdleSecondsMax))));
}

void Allowance::settle(Time now) {
  const link::Counters before = std::exchange(settled_, counters_);
  const auto since = [&](auto counter) { return static_cast<double>(counters_.*counter - before.*counter); };
  const double seconds = to_seconds(now - std::exchange(settled_at_, now));
  if (upload_.children > 0 || since(&link::Counters::data_packets_sent) > 0) served_at_ = now;
  const double received = link::kDatagramBytesMax * since(&link::Counters::data_packets_received);
  // The census is left out, or watching the fleet would change who is served.
  const double spent = since(&link::Counters::control_bytes_sent) - since(&link::Counters::census_bytes_sent);
  const double per_second = std::max(kRateMin, rate(now));
  const double earned = per_second == kUnlimited ? kUnlimited : per_second * seconds + kReceivedShare * received;
  credit_ = std::clamp(credit_ + earned - spent, -2 * kDebtShare * advance(), advance());
  if (credit_ <= 0) {
    short_since_ = std::min(short_since_, now);
    short_at_ = now;
  } else if (now - short_at_ > kShortBreak) {
    short_since_ = kNever;
  }
}

bool Allowance::has_credit(Time now) {
  settle(now);
  return credit_ > 0;
}

bool Allowance::excuses(Time now, const link::PeerId& caller) {
  std::erase_if(excused_, [&](const auto& entry) { return now > entry.second.since + kExcuseMemory; });
  if (is_crowded()) return false;
  Excused& excused = excused_.try_emplace(caller, Excused{now}).first->second;
  if (excused.answers == kAnswersMax || now < excused.answered_at + kExcusedGap) return false;
  excused.answered_at = now;
  ++excused.answers;
  return true;
}

// A crowd that has lasted long is likely to last as long again. A few callers wait only for each other.
Duration Allowance::wait(Time now) const {
  const Duration for_crowd = short_for(now) / 2;
  return is_crowded() ? for_crowd : std::min(for_crowd, kExcusedGap * std::ssize(excused_));
}

bool Allowance::is_crowded() const { return excused_.size() > kExcusedMax; }

bool Allowance::may_borrow(Time now) {
  settle(now);
  return credit_ > -kDebtShare * advance();
}

}  // namespace kestrel::membership
