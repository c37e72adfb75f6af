#include "swarm/cast/member.hpp"

#include "swarm/cast/calls.hpp"

namespace kestrel::cast {
namespace {

constexpr Duration kSilenceOnLan = 1s, kSilenceBeyond = 4s;
constexpr double kSilentRuns = 8;
constexpr Duration kLookEvery = 20ms;
// A cast that brings nothing is left for a while: soon if the caster has everything and yet sends nothing, later if it
// may be waiting for its own source, and last if it is busy with others.
constexpr Duration kIdlePatience = 2s, kSupplyPatience = 12s, kBusyPatience = 30s;
constexpr Duration kRestFirst = 2s, kRestMax = 60s;
constexpr double kSurvivalMin = 0.1, kTrickleRatio = 4;
constexpr Duration kSettleTime = 5s;       // for the unicast that may be crowding a cast out to stop
constexpr double kRunMax = 64;             // of lost packets. A longer one is an outage
constexpr Counter kFirstReports = 2;       // which do not wait for a turn
constexpr double kUsualReportBytes = 100;  // a longer report is followed by a longer rest
constexpr Duration kRepeatAfter = 1s;      // to a caster that asks because it waits for its own source
constexpr std::size_t kNeedsThatFit = 16;  // in any report
// A member that is far from done saves up its needs for so long, and one report tells them all.
constexpr double kSavingPackets = 1500;
constexpr Duration kSavingMax = 800ms;

// A caster that is still fetching may get any segment next, and casts only those that it knows to be wanted. So if the
// runs do not all fit, the second half of those told are drawn from all the rest.
void draw_runs(std::vector<Report::Run>& runs, Random& random) {
  if (runs.size() <= Report::kRunsMax) return;
  std::size_t kept = Report::kRunsMax / 2;
  for (std::size_t at = kept; at < runs.size(); ++at) {
    if (random.below(runs.size() - at) < Report::kRunsMax - kept) runs[kept++] = runs[at];
  }
  runs.resize(kept);
}

}  // namespace

Member::Member(Time now, const Invitation& invitation, const link::Suite& suite, assemble::Assembler& assembler,
               wire::Slot slot, Shedding& shedding, Random& random, Outputs& outputs)
    : invitation_(invitation),
      assembly_(assembler.at(slot)),
      shedding_(shedding),
      random_(random),
      outputs_(outputs),
      id_(random.next()),
      cipher_(Cipher::of_member(suite, invitation.key, id_)),
      collector_(invitation, assembler, slot, shedding),
      joined_at_(now),
      heard_at_(now),
      busy_at_(now),
      rest_(kRestFirst),
      waited_at_(now),
      wait_(random.uniform()) {}

bool Member::receive(Time now, const link::Address& from, const Envelope& envelope, ByteView message) {
  if (envelope.is_tick()) return on_tick(now, from, envelope.counter, message);
  Reader in(message);
  const DataHeader header = DataHeader::read(in);
  if (!in.ok()) return false;
  const auto bytes = static_cast<double>(envelope.bytes() + message.size() + crypto::kTagBytes + from.header_bytes());
  const bool by_multicast = !is_direct(envelope.counter);
  if (by_multicast && envelope.counter >= sensor_.end()) heard_at_ = std::max(heard_at_, now);
  if (by_multicast && follows_) {
    hearing_.sent += std::clamp(envelope.counter + 1.0 - sensor_.end(), 0.0, kRunMax);
    ++hearing_.heard;
  }
  sensor_.add(now, envelope.counter, header, invitation_.narrow ? rate::kPacketBytes : bytes);
  fed_at_ = now, fed_end_ = sensor_.end();
  precedence_.earn(now, 1, tick_.rate);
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
  fed_end_ = std::min(fed_end_, tick_.end);
  collector_.on_tick(tick_);
  return true;
}

bool Member::silent(Time now) const {
  // One that hears badly must not take a run of its own losses for the caster's end. Those that hear well will notice.
  const Duration by_chance =
      from_seconds(kSilentRuns * sensor_.hearing().run * rate::kPacketBytes / std::max(tick_.rate, 50e3));
  const Duration patience = scope_of(invitation_.id) == Scope::lan ? kSilenceOnLan + by_chance : kSilenceBeyond;
  return now - heard_at_ > std::min(patience, kSilenceBeyond);
}

bool Member::stalled(Time now, const Role& role) const {
  const Time gained_at = std::max(collector_.gained_at(), followed_at_);
  return now - gained_at > kBusyPatience ||
         now - std::max(gained_at, busy_at_) >
             (tick_.whole || role.supply != Supply::none ? kIdlePatience + tick_.spread + tick_.rest : kSupplyPatience);
}

void Member::decide(Time now, const Role& role) {
  const bool awaits_disk = !assembly_.wanting() || (!assembly_.blobs && assembly_.pages.empty());
  if (!idle() || awaits_disk) busy_at_ = now;
  if (awaits_disk) followed_at_ = now;
  if (follows_ && !tick_.one_way && stalled(now, role)) {
    rests_until_ = now + rest_;
    rest_ = std::min(2 * rest_, kRestMax);
  }
  // The cast's own rate would be no measure, since it gives way to this peer's unicast.
  const double link = std::max(tick_.rate, sensor_.link());
  const bool faster = link * sensor_.survival() > (follows_ ? 0.5 : 1) * role.unicast || tick_.one_way;
  // Ticks are short, and may get through where data does not.
  const bool unfed = now > fed_at_ + kSettleTime && tick_.end > fed_end_ + kRunMax;
  const bool sound = (sensor_.survival() > kSurvivalMin || now < joined_at_ + kSettleTime) && !unfed &&
                     fits_under(tick_.rate, role.cap);
  // Such a caster may well be fetching from this very peer.
  const bool is_upstream = role.supply == Supply::elsewhere;
  // A caster with a low cap must not keep its members from a faster holder, while the channel has room for both.
  trickles_ |= std::min(sensor_.link(), kTrainRateMax) * sensor_.survival() > kTrickleRatio * role.airtime_spared;
  const bool follows = !is_upstream && !trickles_ && tick_.stage == Tick::Stage::running && !silent(now) &&
                       now >= rests_until_ && role.trusts && faster && sound &&
                       ((assembly_.takes_data() && !collector_.lacks_only_other_forms()) || tick_.one_way);
  if (follows && !follows_) followed_at_ = now;
  follows_ = follows;
  takes_ = role.trusts;
}

bool Member::is_asked() const { return standing_of(collector_.lack()) < tick_.asks_below; }

bool Member::has_news(Time now, const Role& role) const {
  if (now < reported_at_ + tick_.rest + from_seconds(to_seconds(tick_.spread) * report_bytes_ / kUsualReportBytes))
    return false;
  const double packets = assembly_.wants_pages() ? 0 : std::min(kSavingPackets, collector_.lack() / 2.0);
  const Duration saving = std::min(from_seconds(packets * rate::kPacketBytes / (tick_.rate + 1)), kSavingMax);
  if (now >= reported_at_ + saving && collector_.is_short()) return true;
  if (!assembly_.blobs || !role.untouched) return idle() && tick_.whole;
  const Duration patience = !tick_.whole ? kRepeatAfter + 4 * tick_.spread
                            : idle()     ? 0s
                                         : 4 * (tick_.rest + tick_.spread);
  return serial_ < kFirstReports || (now > told_all_at_ + patience && is_asked());
}

// Both waits are kept as shares, so that a change of the caster's times moves every member alike.
Time Member::report_due(Time now, const Role& role) {
  const double waited = to_seconds(std::min<Duration>(now - std::exchange(waited_at_, now), 1s));
  const double gap = to_seconds(std::max<Duration>(tick_.gap, kLookEvery)), spread = to_seconds(tick_.spread + 1ms);
  wait_ -= waited / gap;
  hurry_ = !has_news(now, role) ? rate::kUnlimited : std::isinf(hurry_) ? random_.uniform() : hurry_ - waited / spread;
  const double left = std::min(wait_ * gap, hurry_ * spread);
  return left > 0 ? now + from_seconds(left) + 1us : now;
}

Time Member::poll(Time now, const Role& role) {
  decide(now, role);
  collector_.settle(now, sensor_.end(), idle() || !follows_);
  if (follows_ && tick_.one_way) collector_.on_broadcast(now);
  if (!follows_ || !role.reports || !caster_ || tick_.one_way) {
    leave(now);
    return now + kLookEvery;
  }
  const Time due = report_due(now, role);
  if (now < due) return std::min(due, now + kLookEvery);
  if (sensor_.is_bursting(now)) return now + kLookEvery / 4;
  Report report{.in_turn = wait_ <= 0, .lack = collector_.lack()};
  if (report.in_turn) report.stretch = sensor_.stretch(now), wait_ = 2 * random_.uniform();
  const bool all = is_asked() || serial_ < kFirstReports;
  collector_.add_needs(report, all);
  // An idle caster has none of those that came first, and the rest may never have fitted in a report.
  if (idle() && report.needs.size() > kNeedsThatFit)
    std::ranges::rotate(report.needs,
                        report.needs.begin() + static_cast<std::ptrdiff_t>(random_.below(report.needs.size())));
  if (role.untouched && (all || report.in_turn)) collector_.add_runs(report);
  if (!tick_.whole) draw_runs(report.runs, random_);
  send(now, std::move(report));
  reported_at_ = now;
  if (all) told_all_at_ = now;
  hurry_ = rate::kUnlimited;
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
  report.hearing = sensor_.hearing();
  report.usable = shedding_.limit() * rate::kPacketBytes / (1 - report.hearing.loss({}).share);
  report.direct = sensor_.take_direct();
  const Envelope envelope{link::Kind::cast_report, invitation_.id, serial_++, id_};
  const Bytes message = report.encode(envelope.message_bytes_max());
  report_bytes_ = static_cast<double>(message.size());
  outputs_.unicast(*caster_, cipher_.seal(envelope, message));
}

}  // namespace kestrel::cast
