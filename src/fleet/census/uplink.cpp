#include "fleet/census/uplink.hpp"

#include <cmath>
#include <utility>

namespace kestrel::census {
namespace {

constexpr Grant kFirstGrant{.steady = 150, .burst = 1000};
constexpr Grant kGrantMax{.steady = 8'000, .burst = 128'000};  // whatever a parent says
constexpr std::size_t kFlightsMax = 256;
constexpr Duration kAnswerSlack = 300ms;
constexpr Duration kDoubtAfter = 2200ms,
                   kDesperateAfter = 4200ms;  // since the last report that is known to have arrived
constexpr Duration kPauseAfter = 10s;         // without a change
constexpr double kBurstBytesMin = 1000;
constexpr double kEmptyReportBytes = kPacketOverheadBytes + 12;

std::size_t content_bytes(const Entry& entry) { return (entry.card ? entry.card->size() : 0) + entry.pulse.size(); }

// How many of the records surely fit one report.
std::size_t fitting(std::span<const Record> records) {
  std::size_t bytes = kReportHeaderBytesMax;
  for (std::size_t i = 0; i < records.size(); ++i) {
    const auto plain = [&](std::size_t at) { return !records[at].entry.card && !records[at].entry.gone_since; };
    const bool in_run = i > 0 && plain(i) && plain(i - 1) && records[i].slot == records[i - 1].slot + 1;
    bytes += content_bytes(records[i].entry) + (in_run ? 0 : kRecordOverheadBytesMax);
    if (bytes > link::kMessageBytesMax && i > 0) return i;
  }
  return records.size();
}

}  // namespace

Uplink::Uplink(Time now, WatchId watch, link::ConnectionId parent, std::uint32_t epoch, Duration rtt)
    : watch_(watch),
      parent_(parent),
      epoch_(epoch),
      grant_(kFirstGrant),
      rtt_(std::min(rtt, kHeartbeat)),
      heard_at_(now),
      confirmed_at_(now),
      refilled_at_(now - 1s) {}

void Uplink::send(Time now, const Table& table, Neighbours& neighbours, bool at_once) {
  const double seconds = to_seconds(now - std::exchange(refilled_at_, now));
  steady_tokens_ = std::min(steady_tokens_ + seconds * grant_.steady, 1.5 * grant_.steady + kPulseBytesMax);
  burst_tokens_ = std::min(burst_tokens_ + seconds * grant_.burst,
                           std::max(kBurstBytesMin, to_seconds(kHurriedGap) * grant_.burst));
  copies_.resize(table.cells().size());
  const std::vector<Slot> slots = unconfirmed(now, table);
  if (!slots.empty()) changed_at_ = now;
  const auto owes_card = [&](Slot slot) { return table.cells()[slot].card_version > copies_[slot].version; };
  hurried_ = entries_ != entries_confirmed_ || entries_ != entries_sent_ || std::ranges::any_of(slots, owes_card);
  if (may_pause_ && calm_ && now - changed_at_ > kPauseAfter) {
    pauses_from_ = pauses_from_.value_or(sequence_ + 1);
  } else {
    pauses_from_.reset();
    paused_until_ = std::min(paused_until_, now);
  }
  if (now < paused_until_) return;

  // A report between heartbeats pays for its own headers, so it is worth sending only if it carries all that waits.
  const bool due = at_once || now - sent_at_ > kHeartbeat * 3 / 4 || in_doubt(now);
  Choice choice = choose(now, table, slots, due ? 0 : kEmptyReportBytes);
  // The answer to any later report shows which are lost, so an empty one spares a wait or a needless copy.
  const Duration patience = entries_ != entries_sent_ ? 0s : rtt_ / 2;
  const bool prods = hurried_ && burst_tokens_ > 0 && now - sent_at_ >= std::max(patience, (now - heard_at_) / 4);
  if (!due && !prods && choice.burst_bytes == 0 && (hurried_ || choice.records.empty() || choice.cut_short)) return;

  std::ranges::sort(choice.records, {}, &Record::slot);
  std::span<const Record> records = choice.records;
  double bytes = due ? -kEmptyReportBytes : 0;
  do {
    const std::size_t count = fitting(records);
    const bool urgent = in_doubt(now) || (hurried_ && count == records.size());
    bytes += static_cast<double>(transmit(now, table, neighbours, records.first(count), urgent));
    records = records.subspan(count);
  } while (!records.empty());
  if (hurried_ || choice.burst_bytes > 0) {
    steady_tokens_ -= choice.steady_bytes;
    burst_tokens_ -= bytes - choice.steady_bytes;
  } else {
    steady_tokens_ -= std::fmax(bytes, 0);
  }
  sent_at_ = now;
  // To be taken for dead would mean sending every card again.
  if (unconfirmed_for(now) > kDesperateAfter) transmit(now, table, neighbours, {}, true);
}

Duration Uplink::unconfirmed_for(Time now) const { return now - std::max(confirmed_at_, paused_until_); }

bool Uplink::in_doubt(Time now) const { return unconfirmed_for(now) > kDoubtAfter + rtt_; }

// In the order of sending: the living before the gone, and what is still on its way last.
std::vector<Slot> Uplink::unconfirmed(Time now, const Table& table) const {
  std::vector<Slot> slots;
  for (Slot slot = 0; slot < copies_.size(); ++slot) {
    if (table.cells()[slot].version > copies_[slot].version) slots.push_back(slot);
  }
  std::ranges::sort(slots, {}, [&](Slot slot) {
    const Copy& copy = copies_[slot];
    const bool hearsay = table.cells()[slot].entry.gone_since && table.cells()[slot].card_version > copy.version;
    return std::tuple(copy.awaited_until > now, hearsay, copy.as_of, slot);
  });
  return slots;
}

Uplink::Choice Uplink::choose(Time now, const Table& table, std::span<const Slot> slots, double header_bytes) const {
  Choice choice;
  Slot previous = kSlotsMax;
  for (const Slot slot : slots) {
    const Table::Cell& cell = table.cells()[slot];
    const Copy& copy = copies_[slot];
    Entry entry = cell.entry;
    if (cell.card_version <= copy.version && (entry.gone_since || !entry.pulse.empty())) entry.card = nullptr;
    const bool plain = !entry.card && !entry.gone_since;
    if (plain && cell.tail_version <= copy.version) entry.pulse.resize(kPulseUnitBytes);
    if (plain && cell.shape_version <= copy.version) entry.pulse.resize(1);
    const auto bytes = static_cast<double>(content_bytes(entry) + (!plain ? 4 : slot == previous + 1 ? 0 : 2));

    if (!plain && copy.awaited_until <= now) {
      if (choice.burst_bytes >= burst_tokens_) continue;
      choice.burst_bytes += bytes;
    } else if (header_bytes + choice.steady_bytes + bytes <= steady_tokens_) {
      choice.steady_bytes += bytes;
    } else {
      choice.cut_short = true;
      continue;
    }
    choice.records.push_back({slot, std::move(entry)});
    previous = slot;
  }
  return choice;
}

std::size_t Uplink::transmit(Time now, const Table& table, Neighbours& neighbours, std::span<const Record> records,
                             bool urgent) {
  Flight flight{.sequence = ++sequence_, .entries = entries_sent_ = entries_, .sent_at = now};
  for (const auto& [slot, entry] : records) {
    flight.versions.emplace_back(slot, table.cells()[slot].version);
    copies_[slot].sequence = sequence_;
    // A card costs forty pulses, so it waits for a second answer before it counts as lost.
    copies_[slot].awaited_until = now + rtt_ + kAnswerSlack + (entry.card ? kHeartbeat : 0s);
  }
  if (flights_.size() == kFlightsMax) flights_.pop_front();
  flights_.push_back(std::move(flight));

  const Report report{.watch = watch_,
                      .epoch = epoch_,
                      .sequence = sequence_,
                      .entries = entries_,
                      .established = established_,
                      .urgent = urgent,
                      .records = {records.begin(), records.end()},
                      .pauses = pauses_from_.has_value()};
  return neighbours.send(now, parent_, report);
}

void Uplink::on_ack(Time now, const Ack& ack, Table& table) {
  heard_at_ = now;
  established_ = true;
  calm_ = ack.calm;
  counted_ = ack.counted;
  grant_ = {std::min(ack.grant.steady, kGrantMax.steady), std::min(ack.grant.burst, kGrantMax.burst)};
  const auto latest = std::ranges::find(flights_, ack.highest, &Flight::sequence);
  if (latest != flights_.end()) {
    rtt_ = std::min(now - latest->sent_at, rtt_ + rtt_ / 16 + 1ms);
    confirmed_at_ = std::max(confirmed_at_, latest->sent_at);
    entries_confirmed_ = latest->entries;
    if (pauses_from_ && ack.highest >= *pauses_from_) paused_until_ = confirmed_at_ + kPause;
  }
  std::erase_if(flights_, [&](const Flight& flight) {
    if (flight.sequence > ack.highest) return false;
    const std::uint32_t behind = ack.highest - flight.sequence;
    const bool arrived = behind == 0 || (behind <= kAckWindow && (ack.missing >> (behind - 1) & 1) == 0);
    // Reports that left together may pass each other, so only a later one shows a loss.
    if (!arrived && flight.sent_at >= confirmed_at_) return false;
    settle(now, flight, arrived, table);
    return true;
  });
}

void Uplink::settle(Time now, const Flight& flight, bool arrived, Table& table) {
  for (const auto& [slot, version] : flight.versions) {
    Copy& copy = copies_[slot];
    if (copy.sequence == flight.sequence) copy.awaited_until = now;
    if (!arrived) continue;
    copy.version = std::max(copy.version, version);
    copy.as_of = std::max(copy.as_of, flight.sent_at);
    const Table::Cell& cell = table.cells()[slot];
    if (cell.entry.gone_since && cell.version == version) table.release(slot);
  }
}

}  // namespace kestrel::census
