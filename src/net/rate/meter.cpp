#include "net/rate/meter.hpp"

namespace kestrel::rate {
namespace {

constexpr int kOpenMax = 1024, kStreamOpenMax = 16000, kOutagePackets = 30;
constexpr Duration kOutageMin = 800ms, kBacklogLasts = 20ms;
constexpr Duration kAnchorLife = 3s;                         // longer than between reports
constexpr double kPatienceMax = 0.1, kPatienceKept = 0.998;  // with each packet that comes in its turn

constexpr double kSpanKept = 0.97;  // with each batch
constexpr double kSlotted = 2;      // times the mean rate of batches, that their median must be

}  // namespace

void Meter::drop_stale_anchors(Time now) {
  if (now - arrived_at_ > kAnchorLife) anchors_ = {};
}

void Meter::add(Time now, const Label& label, double bytes) {
  drop_stale_anchors(now);
  const bool silent = now - std::exchange(arrived_at_, now) > kOutageMin;
  const Anchor packet{label.sequence, label.stamp, stamp_of(now), bytes < 0.9 * kPacketBytes};
  // Packets that have waited through a pause show nothing of the link.
  const double waited = std::abs(seconds_between(top_.transit(), packet.transit()));
  if (silent && !streamed_ && batch_arrived_at_ != kLongAgo && waited > to_seconds(kOutageMin) / 2)
    backlog_until_ = now + kBacklogLasts;
  const bool timely = now >= backlog_until_;
  for (std::optional<Anchor>& anchor : anchors_) {
    const bool alike = anchor && anchor->small == packet.small;
    if (timely && (alike ? ahead(packet.transit(), anchor->transit()) <= 0 : !anchor || anchor->small)) anchor = packet;
  }
  int place = ahead(label.sequence, totals_.settled);
  const int open_max = streamed_ ? kStreamOpenMax : kOpenMax;
  if (place < std::ssize(open_) && place > -open_max) {
    const double late = to_seconds(kStampUnit) + seconds_between(top_.transit(), packet.transit());
    patience_ = std::clamp(late, patience_, kPatienceMax);
  } else {
    patience_ *= kPatienceKept;
    top_ = packet;
    if (timely) time_batch(now, label, bytes);
  }
  if (std::abs(place) >= open_max || (silent && !streamed_ && place >= std::ssize(open_) + kOutagePackets)) {
    settle(kNever);
    if (totals_.settled != label.sequence) count({});
    if (silent) lost_in_outages_ += static_cast<std::uint16_t>(label.sequence - totals_.settled);
    totals_.settled = label.sequence;
    place = 0;
  }
  if (place < 0) {
    ++totals_.received;  // after all
    return;
  }
  if (place >= std::ssize(open_)) open_.resize(place + 1, {now, {}});
  open_[place].label = label;
  settle(now);
}

// Packets that were sent together leave the tightest link at its rate. Other traffic can only spread them further.
void Meter::time_batch(Time now, const Label& label, double bytes) {
  if (label.stamp != batch_first_.stamp || batch_arrived_at_ == kLongAgo) {
    batch_first_ = label;
    batch_arrived_at_ = now;
    batch_timed_ = false;
    return;
  }
  if (!std::exchange(batch_timed_, true)) {
    spanned_ = {kSpanKept * (spanned_.bytes + latest_.bytes), kSpanKept * (spanned_.seconds + latest_.seconds)};
    longest_seconds_ = kSpanKept * std::max(longest_seconds_, latest_.seconds);
    ++batches_timed_;
  }
  latest_ = {bytes * std::max(1, ahead(label.sequence, batch_first_.sequence)),
             to_seconds(now - batch_arrived_at_ + 1us)};
  batch_rates_.at((batches_timed_ - 1) % batch_rates_.size()) = latest_.bytes / latest_.seconds;
}

void Meter::settle(Time now) {
  auto open = open_.begin();
  for (; open != open_.end() && (open->label || open->missed_at + patience() <= now); ++open) count(open->label);
  open_.erase(open_.begin(), open);
}

void Meter::count(const std::optional<Label>& label) {
  ++totals_.settled;
  if (std::exchange(last_arrived_, label.has_value()) && !label) ++totals_.gaps;
  if (!label) return;
  ++totals_.received;
  if (std::exchange(skew_stamp_, label->stamp) != label->stamp) {
    totals_.skew += skew_;
    totals_.skew_squared += skew_ * skew_;
    skew_ = 0;
  }
  if (label->half != Half::neither) skew_ = std::clamp(skew_ + (label->half == Half::first ? 1 : -1), -255, 255);
}

double Meter::link() const {
  auto rates = batch_rates_;
  const auto count = static_cast<std::ptrdiff_t>(std::min(batches_timed_, rates.size()));
  std::nth_element(rates.begin(), rates.begin() + count / 2, rates.begin() + count);
  const double median = rates.at(count / 2);
  if (count == 0 || median >= kUnspaced) return median;
  // A link with time slots lets most batches go whole, at the rate of the next link. The few that it splits show its
  // own.
  // One alone may have met a pause.
  const double seconds = spanned_.seconds + latest_.seconds - std::max(longest_seconds_, latest_.seconds);
  const double bytes = spanned_.bytes + latest_.bytes;
  return median * seconds > kSlotted * bytes ? bytes / seconds : median;
}

Sample Meter::take(Time now, Reader reader) {
  drop_stale_anchors(now);
  settle(now);
  return {totals_, std::exchange(anchors_.at(static_cast<std::size_t>(reader)), std::nullopt), link()};
}

}  // namespace kestrel::rate
