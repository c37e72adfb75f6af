#include "census/inbox.hpp"

#include "census/uplink.hpp"

namespace kestrel::census {

void Inbox::on_report(Time now, const Report& report, const Put& put) {
  heard_at_ = now;
  if (report.sequence > highest_) {
    const std::uint32_t step = report.sequence - highest_;
    seen_ = step < 64 ? seen_ << step : 0;
    highest_ = report.sequence;
    entries_ = report.entries;
    heard_ = report.heard;
    wants_beat_ = report.wants_beat;
  }
  if (const std::uint32_t behind = highest_ - report.sequence; behind < 64) seen_ |= std::uint64_t{1} << behind;

  for (const auto& [slot, entry] : report.records) {
    if (slot >= places_.size()) places_.resize(slot + 1);
    Place& place = places_[slot];
    if (report.sequence <= place.sequence) continue;
    place.sequence = report.sequence;
    put(place.slot, entry);
  }
}

void Inbox::review(Time now, bool quiet, const Signal& signal) {
  signalled_since_ = heard_ == signal ? kNever : std::min(signalled_since_, now);
  const bool excused = quiet && !dismissed_ && !(signal.muster && heard_.wave != signal.wave);
  if (std::exchange(excused_, excused) || excused) excused_at_ = now;
}

void Inbox::close(const Put& put, Time link_heard_at) {
  const Time gone_since = std::max(heard_at_, std::min(excused_at_, link_heard_at));
  for (Place& place : places_) {
    if (place.slot) put(place.slot, {.gone_since = gone_since});
  }
}

bool Inbox::owes_answer(Time now) const {
  return now - answered_at_ > kHeartbeat * 3 / 4 || highest_ - acknowledged_ >= kAckWindow / 4;
}

bool Inbox::owes_heartbeat(Time now) const {
  if (excused_ && signalled_since_ == kNever) return false;
  return now - answered_at_ > std::max(kHeartbeat * 5 / 4, excused_ ? (now - signalled_since_) / 2 : 0s);
}

Ack Inbox::acknowledge(Time now, WatchId watch, Route route, Grant grant, Signal signal) {
  answered_at_ = now;
  acknowledged_ = highest_;
  const std::uint64_t missing = ~seen_ >> 1 & ((std::uint64_t{1} << kAckWindow) - 1);
  return {.watch = watch,
          .epoch = epoch_,
          .route = route,
          .grant = grant,
          .highest = highest_,
          .missing = missing,
          .signal = signal};
}

}  // namespace kestrel::census
