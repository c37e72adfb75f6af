#include "cast/member.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kSilenceOnLan = 1s, kSilenceBeyond = 4s;
constexpr Duration kLookEvery = 20ms;
// A cast that brings nothing is left for a while: soon if the caster has everything and yet sends nothing, later if it
// may be waiting for its own source, and last if it is busy with others.
constexpr Duration kIdlePatience = 2s, kSupplyPatience = 6s, kBusyPatience = 30s;
constexpr Duration kRestFirst = 2s, kRestMax = 60s;
constexpr double kSurvivalMin = 0.1;
constexpr Duration kSettleTime = 5s;  // for the unicast that may be crowding a cast out to stop
constexpr double kRunMax = 64;        // of lost packets. A longer one is an outage
constexpr Counter kFirstReports = 2;  // which do not wait for a turn

}  // namespace

Member::Member(Time now, const Invitation& invitation, const link::Suite& suite, assemble::Assembler& assembler,
               wire::Slot slot, Random& random, Outputs& outputs)
    : invitation_(invitation),
      assembly_(assembler.at(slot)),
      random_(random),
      outputs_(outputs),
      id_(random.next()),
      cipher_(Cipher::of_member(suite, invitation.key, id_)),
      collector_(invitation, assembler, slot),
      joined_at_(now),
      heard_at_(now),
      busy_at_(now),
      rest_(kRestFirst),
      wait_(random.uniform()) {}

bool Member::receive(Time now, const link::Address& from, const Envelope& envelope, ByteView message) {
  if (envelope.is_tick()) return on_tick(now, from, envelope.counter, message);
  Reader in(message);
  const DataHeader header = DataHeader::read(in);
  if (!in.ok()) return false;
  const auto bytes = static_cast<double>(envelope.bytes() + message.size() + crypto::kTagBytes + from.header_bytes());
  if (envelope.counter >= sensor_.end()) heard_at_ = std::max(heard_at_, now);
  if (follows_) {
    hearing_.sent += std::clamp(envelope.counter + 1.0 - sensor_.end(), 0.0, kRunMax);
    ++hearing_.heard;
  }
  sensor_.add(now, envelope.counter, header, bytes);
  packets_ += header.name.kind == Name::Kind::segment ? 1 : 0;
  if (takes_) collector_.add(now, envelope.counter, header, in.rest());
  return true;
}

bool Member::on_tick(Time now, const link::Address& from, Counter counter, ByteView message) {
  const auto tick = Tick::parse(message);
  if (!tick || counter < next_tick_ || ended()) return tick.has_value();
  next_tick_ = counter + 1;
  tick_ = *tick;
  caster_ = {from.ip, tick_.port};
  heard_at_ = std::max(heard_at_, now);
  if (tick_.idle) idle_at_ = now;
  sensor_.on_end(tick_.end);
  return true;
}

bool Member::silent(Time now) const {
  return now - heard_at_ > (scope_of(invitation_.id) == Scope::lan ? kSilenceOnLan : kSilenceBeyond);
}

bool Member::stalled(Time now) const {
  const Time gained_at = std::max(collector_.gained_at(), followed_at_);
  return now - gained_at > kBusyPatience ||
         now - std::max(gained_at, busy_at_) > (tick_.whole ? kIdlePatience + tick_.urgent_gap : kSupplyPatience);
}

void Member::decide(Time now, const Role& role) {
  const bool awaits_disk = !assembly_.wanting() || (!assembly_.blobs && assembly_.pages.empty());
  if (!idle() || awaits_disk) busy_at_ = now;
  if (awaits_disk) followed_at_ = now;
  if (follows_ && !tick_.one_way && stalled(now)) {
    rests_until_ = now + rest_;
    rest_ = std::min(2 * rest_, kRestMax);
  }
  // The cast's own rate would be no measure, since it gives way to this peer's unicast.
  const double link = std::max(tick_.rate, sensor_.timing(now).link);
  const bool faster = link * sensor_.survival() > (follows_ ? 0.5 : 1) * role.unicast || tick_.one_way;
  const bool sound =
      (sensor_.survival() > kSurvivalMin || now < joined_at_ + kSettleTime) && fits_under(tick_.rate, role.cap);
  const bool follows =
      tick_.stage == Tick::Stage::running && !silent(now) && now >= rests_until_ && role.trusts && faster && sound;
  if (follows && !follows_) followed_at_ = now;
  follows_ = follows;
  takes_ = role.trusts;
}

Time Member::report_due(Time now, const Role& role) {
  const bool may_hurry = now - reported_at_ >= tick_.urgent_gap;
  const bool unknown = (tick_.asking || serial_ < kFirstReports) && role.untouched && assembly_.blobs;
  if (!may_hurry || !(unknown || collector_.is_short() || (idle() && tick_.whole))) {
    urgent_at_ = kNever;
  } else if (urgent_at_ == kNever) {
    urgent_at_ = now + from_seconds(to_seconds(tick_.spread) * random_.uniform());
  }
  // A change of the gap then moves every member's turn alike.
  const double gap = to_seconds(std::max<Duration>(tick_.gap, kLookEvery));
  wait_ -= to_seconds(std::min<Duration>(now - std::exchange(waited_at_, now), 1s)) / gap;
  return std::min(urgent_at_, now + from_seconds(std::max(wait_, 0.0) * gap) + (wait_ > 0 ? 1us : 0us));
}

Time Member::poll(Time now, const Role& role) {
  decide(now, role);
  collector_.settle(sensor_.end(), idle() || !follows_);
  if (follows_ && tick_.one_way) collector_.on_broadcast(now);
  if (!follows_ || !role.reports || !caster_ || tick_.one_way) {
    leave(now);
    return now + kLookEvery;
  }
  const Time due = report_due(now, role);
  if (now < due) return std::min(due, now + kLookEvery);
  Report report{.urgent = now >= urgent_at_, .stretch = sensor_.stretch(now)};
  collector_.fill(report, role.untouched);
  send(now, std::move(report));
  if (wait_ <= 0) wait_ = 2 * random_.uniform();
  reported_at_ = now;
  urgent_at_ = kNever;
  enrolled_ = true;
  return now + kLookEvery;
}

void Member::leave(Time now) {
  if (!std::exchange(enrolled_, false) || ended()) return;
  for (int copy = 0; copy < 2; ++copy) send(now, {.leaving = true});
}

void Member::send(Time now, Report report) {
  report.end = sensor_.end();
  report.echo = sensor_.echo(now);
  report.cast = sensor_.timing(now);
  const Envelope envelope{link::Kind::cast_report, invitation_.id, serial_++, id_};
  outputs_.unicast(*caster_, cipher_.seal(envelope, report.encode(envelope.message_bytes_max())));
}

}  // namespace kestrel::cast
