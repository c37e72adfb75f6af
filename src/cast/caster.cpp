#include "cast/caster.hpp"

namespace kestrel::cast {
namespace {

constexpr double kRecentSurvivalDoubt = 0.97;
// Ticks follow a change quickly, each gap twice the last, so that one gets through.
constexpr Duration kTickGapFirst = 10ms, kTickGapMax = 160ms;
constexpr Duration kReviewEvery = 50ms, kWaitForSupply = 4ms, kLinger = 1s, kEnding = 1s;
// There is one report in turn for so many packets, and at most one urgent one for so many. Both come more often while
// the rate is being found, or while the channel has nothing else to carry.
constexpr double kReportPackets = 220, kStartingReportPackets = 60, kUrgentPackets = 130, kIdleUrgentPackets = 12;
constexpr double kSpreadPackets = 3;  // for each member, so that the first to report a loss speaks for the rest
constexpr Duration kReportGapMin = 10ms, kReportGapMax = 120ms, kUrgentGapMin = 25ms;
constexpr std::size_t kRoundTripsKept = 15;
constexpr Duration kMeetingTime = 200ms;
constexpr double kMeetingBytes = 20e3;  // for each member
constexpr std::uint32_t kUnaskedSegments = 16;
constexpr int kBatchesMax = 8;  // in one poll, so that input is read between them

}  // namespace

Caster::Caster(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
               Outputs& outputs)
    : settings_(settings),
      emitter_(suite, settings.invitation, settings.towards, assembler.coder(), outputs),
      stock_(assembler, settings.slot, outputs),
      audience_(suite, settings.invitation.key, settings.survival),
      pace_(now, settings.link, settings.cap),
      expected_(settings.members),
      round_trip_(settings.round_trip),
      began_at_(now),
      worthwhile_at_(now),
      tick_due_(now),
      tick_gap_(kTickGapFirst) {
  // A crowd that is still meeting makes a queue of its own, and to give way to that would only prolong it.
  if (scope_of(settings.invitation.id) == Scope::lan)
    pace_.hold_until(now + kMeetingTime +
                     from_seconds(kMeetingBytes * static_cast<double>(settings.members) / settings.link));
  if (settings.fresh) plan_.on_report(now, 0, false, {.runs = {{0, std::min(stock_.held().size(), kUnaskedSegments)}}});
}

bool Caster::on_report(Time now, const Envelope& envelope, ByteSpan datagram) {
  const auto heard = audience_.receive(now, envelope, datagram);
  if (!heard || heard->report.end > emitter_.counter()) return false;
  const Report& report = heard->report;
  if (report.leaving) return true;
  round_trips_.push_back(to_seconds(rate::age_of(report.echo, now)));
  if (round_trips_.size() > kRoundTripsKept) round_trips_.pop_front();
  round_trip_ = from_seconds(quantile({round_trips_.begin(), round_trips_.end()}, 0.5));
  plan_.on_report(now, envelope.member, heard->lagging, report);
  pace_.on_report(now, envelope.member, report, round_trip_, report_gap());
  return true;
}

Time Caster::poll(Time now) {
  const Time due = ended_ ? kNever : run(now);
  return std::min(due, send_ticks(now));
}

void Caster::stop(Time now) {
  if (!std::exchange(ended_, true)) tick_soon(now);
}

// ---- Running ----

Duration Caster::packet_times(double count) const { return from_seconds(count * rate::kPacketBytes / pace_.rate()); }

Duration Caster::report_gap() const {
  return std::clamp(packet_times(pace_.starting() ? kStartingReportPackets : kReportPackets), kReportGapMin,
                    kReportGapMax);
}

Tick Caster::tick() const {
  Tick tick{.stage = ended_ ? Tick::Stage::ended : Tick::Stage::running,
            .whole = stock_.held().all(),
            .port = settings_.port};
  if (ended_) return tick;
  const auto members = static_cast<Duration::rep>(std::max<std::size_t>(crowd(), 1));
  const double urgent_packets = (idle_ && tick.whole) || ending_ ? kIdleUrgentPackets : kUrgentPackets;
  tick.idle = idle_;
  tick.asking = plan_.asking();
  tick.rate = pace_.rate();
  tick.gap = report_gap() * members;
  tick.urgent_gap =
      std::max(packet_times(urgent_packets * static_cast<double>(audience_.urgent())), kUrgentGapMin + round_trip_ / 5);
  tick.spread = packet_times(idle_ ? 1 : kSpreadPackets) * members;
  return tick;
}

void Caster::review(Time now) {
  reviewed_at_ = now;
  if (plan_.in_first_pass()) first_pass_at_ = now;
  ending_ = stock_.held().all() && !plan_.in_first_pass() && now - first_pass_at_ < kEnding + 3 * round_trip_;
  const Tick state = tick();
  if (now - began_at_ > kLinger + 2 * round_trip_ + 2 * state.spread) expected_ = 0;
  audience_.review(now, 2s + 2 * round_trip_ + 8 * state.gap);
  // Each member's figure is slow to forget a spell of overflow, and too low a one would waste packets.
  const double survival = std::max(audience_.survival(), kRecentSurvivalDoubt * pace_.survival() * audience_.spread());
  plan_.set_conditions({survival, pace_.rate() / rate::kPacketBytes, crowd(), round_trip_, ending_});
  plan_.trim(now);
  stock_.trim(now);
  // Members that have finished may never be heard to leave.
  const bool served = state.idle && state.whole;
  if (crowd() >= 2 && !served) worthwhile_at_ = now;
  const Duration patience = kLinger + 2 * round_trip_ + (served ? kLinger + 2 * state.urgent_gap : 0s);
  if (crowd() == 0 || now - worthwhile_at_ > patience || emitter_.worn_out()) stop(now);
}

bool Caster::send_batch(Time now) {
  const int count = pace_.batch();
  for (int place = 0; place < count; ++place) {
    const auto choice = plan_.next(now, emitter_.counter());
    if (!choice) return false;
    pace_.on_sent(emitter_.send_data(now, *choice, stock_.bytes(choice->blob), rate::half_of(place, count)));
    packets_sent_ += choice->blob.page ? 0 : 1;
    idle_ = false;
  }
  return true;
}

Time Caster::run(Time now) {
  const bool was_ending = ending_;
  if (now >= reviewed_at_ + kReviewEvery) review(now);
  if (ending_ && !was_ending) tick_soon(now);
  if (yielding_) return reviewed_at_ + kReviewEvery;
  for (int batches = 0; !ended_ && batches < kBatchesMax; ++batches) {
    if (const Time ready_at = pace_.ready_at(now); ready_at > now) return ready_at;
    if (send_batch(now)) continue;
    if (!plan_.idle()) return now + kWaitForSupply;
    if (!std::exchange(idle_, true)) tick_soon(now);
    return reviewed_at_ + kReviewEvery;
  }
  return now;
}

// ---- Ticks ----

void Caster::tick_soon(Time now) {
  tick_due_ = now;
  tick_gap_ = kTickGapFirst;
}

Time Caster::send_ticks(Time now) {
  if (now < tick_due_) return tick_due_;
  const std::uint32_t bytes = emitter_.send_tick(tick());
  pace_.on_sent(bytes);
  tick_due_ = ended_ && tick_gap_ == kTickGapMax ? kNever : now + tick_gap_;
  tick_gap_ = std::min(2 * tick_gap_, kTickGapMax);
  return tick_due_;
}

}  // namespace kestrel::cast
