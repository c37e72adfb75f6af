#include "fleet/census/inbox.hpp"

#include "fleet/census/uplink.hpp"

namespace kestrel::census {

void Inbox::on_report(Time now, const Report& report, const Put& put) {
  heard_at_ = now;
  if (report.sequence > highest_) {
    const std::uint32_t step = report.sequence - highest_;
    seen_ = step < 64 ? seen_ << step : 0;
    highest_ = report.sequence;
    entries_ = report.entries;
    pauses_ = report.pauses;
    paused_until_ = pauses_ ? now + kPause : now;
  }
  if (const std::uint32_t behind = highest_ - report.sequence; behind < 64) seen_ |= std::uint64_t{1} << behind;

  for (const auto& [slot, entry] : report.records) {
    if (slot >= places_.size()) places_.resize(slot + 1);
    Place& place = places_[slot];
    if (report.sequence <= place.sequence) continue;
    place.sequence = report.sequence;
    held_ -= place.slot ? 1 : 0;
    put(place.slot, entry);
    held_ += place.slot ? 1 : 0;
  }
  if (outstanding() == 0) complete_at_ = now;
}

void Inbox::close(const Put& put) {
  for (Place& place : places_) {
    if (place.slot) put(place.slot, {.gone_since = heard_at_});
  }
}

bool Inbox::lists(const std::function<bool(const Table::Cell&)>& is_meant, const Table& table) const {
  return std::ranges::any_of(places_,
                             [&](const Place& place) { return place.slot && is_meant(table.cells()[*place.slot]); });
}

bool Inbox::owes_answer(Time now) const {
  return now - answered_at_ > kHeartbeat * 3 / 4 || highest_ - acknowledged_ >= kAckWindow / 4;
}

bool Inbox::owes_heartbeat(Time now) const { return !pauses_ && now - answered_at_ > kHeartbeat * 5 / 4; }

Ack Inbox::acknowledge(Time now, WatchId watch, Route route, Grant grant) {
  answered_at_ = now;
  acknowledged_ = highest_;
  const std::uint64_t missing = ~seen_ >> 1 & ((std::uint64_t{1} << kAckWindow) - 1);
  return {.watch = watch, .epoch = epoch_, .route = route, .grant = grant, .highest = highest_, .missing = missing};
}

}  // namespace kestrel::census
