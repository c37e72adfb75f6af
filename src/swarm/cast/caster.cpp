#include "swarm/cast/caster.hpp"

namespace kestrel::cast {
namespace {

// Ticks follow a change quickly, each gap twice the last, so that one gets through.
constexpr Duration kTickGapFirst = 10ms, kTickGapMax = 160ms;
constexpr Duration kReviewEvery = 50ms, kWaitForSupply = 4ms, kLinger = 1s;
// There is one report in turn for so many packets, whatever the size of the crowd: more while the rate is being found.
constexpr double kReportPackets = 220, kStartingReportPackets = 60;
constexpr Duration kReportGapMin = 10ms, kReportGapMax = 120ms, kRestMin = 25ms;
// If every member hurries, there is a report for so many packets, and the first to tell of a loss speaks for the rest.
constexpr double kSpreadPackets = 8, kEndingSpreadPackets = 2;
constexpr double kDirectRoomMin = 0.5;                           // over the rate of the multicast
constexpr double kShortGap = 0.3;                                // of the time from one beacon to the next
constexpr double kLaneOpensSeconds = 6, kLaneClosesSeconds = 3;  // of first passes in hand
constexpr double kAirLossMin = 0.03;
constexpr std::uint64_t kLossKnownAfter = 500;  // packets
constexpr std::size_t kRoundTripsKept = 15;
constexpr std::uint32_t kUnaskedSegments = 16;
constexpr int kBatchesMax = 8;  // in one poll, so that input is read between them

}  // namespace

Caster::Caster(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
               Outputs& outputs)
    : settings_(settings),
      emitter_(suite, settings.invitation, settings.towards, assembler.coder(), outputs),
      stock_(assembler, settings.slot, settings.invitation, outputs),
      audience_(suite, settings.invitation.key, settings.survival),
      pace_(now, settings.link, settings.direct / settings.survival, settings.dozing, settings.cap),
      expected_(settings.members),
      round_trip_(settings.round_trip),
      began_at_(now),
      worthwhile_at_(now),
      tick_due_(now),
      tick_gap_(kTickGapFirst) {
  review(now);
  if (settings.fresh) plan_.presume(now, kUnaskedSegments);
}

bool Caster::on_report(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram) {
  const auto heard = audience_.receive(now, from, envelope, datagram);
  if (!heard || heard->end > emitter_.counter()) return false;
  const Report& report = *heard;
  if (report.leaving) return direct_.on_report(now, from, report, {}, pace_.beacon() + 1ms), true;
  round_trips_.push_back(to_seconds(rate::age_of(report.echo, now)));
  if (round_trips_.size() > kRoundTripsKept) round_trips_.pop_front();
  round_trip_ = from_seconds(quantile({round_trips_.begin(), round_trips_.end()}, 0.5));
  round_trip_min_ = std::min(round_trip_min_, round_trip_);
  const bool behind = audience_.is_from_behind(report);
  direct_.on_report(now, from, report,
                    {plan_.on_report(now, from, report, behind), report.hearing.loss(audience_.loss()),
                     behind ? report.lack - audience_.lack() : 0, round_trip_ + pace_.bursts().length() + kRestMin},
                    pace_.beacon() + 1ms);
  if (!report.stretch || audience_.is_from_deaf(report)) return true;
  // The way back has queues of its own beyond a LAN, and wherever reports arrive among what this peer is fetching.
  const bool is_clear = on_lan() && stock_.held().all();
  pace_.on_report(now, envelope.member, report, round_trip_, is_clear ? round_trip_min_ : round_trip_, report_gap());
  return true;
}

Time Caster::poll(Time now) {
  const Time due = ended_ ? kNever : run(now);
  return std::min(due, send_ticks(now));
}

void Caster::stop(Time now) {
  if (!std::exchange(ended_, true)) tick_soon(now);
}

double Caster::loss_gap() const {
  const rate::Loss& loss = audience_.loss();
  return loss.share > kAirLossMin && packets_sent_ > kLossKnownAfter ? loss.run / loss.share : 0;
}

// ---- Running ----

Duration Caster::packet_times(double count) const {
  return from_seconds(count * rate::kPacketBytes / (pace_.rate() + direct_.rate()));
}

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
  tick.idle = idle_;
  tick.rate = rate();
  tick.gap = report_gap() * members;
  tick.spread = packet_times(ending_ ? kEndingSpreadPackets : kSpreadPackets) * members;
  tick.rest = kRestMin + round_trip_ / 5 + pace_.beacon() / 2;
  tick.round_trip = round_trip_min_;
  plan_.instruct(tick);
  return tick;
}

void Caster::review(Time now) {
  reviewed_at_ = now;
  ending_ = stock_.held().all() && plan_.running_out() && direct_.backlog() < kLinger;
  const Tick state = tick();
  const Duration answer_time = 2 * round_trip_ + pace_.beacon() + state.spread + state.rest + kReviewEvery;
  if (now - began_at_ > kLinger + 2 * answer_time) expected_ = 0;
  const Duration silence = 2s + 2 * round_trip_ + 8 * state.gap;
  audience_.review(now, emitter_.counter(), silence, kLinger + 4 * answer_time);
  pace_.set_usable(audience_.usable(pace_.controller().budget()));
  pace_.set_members(crowd());
  direct_.review(now, lane_room(), silence);
  Plan::Conditions conditions{audience_.loss(), pace_.rate() / rate::kPacketBytes, crowd(), answer_time};
  if (direct_.rate() > 0) {
    conditions.first_pass =
        direct_.first_pass(plan_.symbols_waiting() + 1, plan_.segment_symbols() + 1, pace_.rate(), crowd());
    pace_.set_direct(direct_link() * direct_.surplus());
  }
  plan_.review(now, emitter_.counter(), conditions);
  stock_.trim(now);

  // Members that have finished may never be heard to leave.
  const bool served = state.idle && state.whole;
  if (crowd() >= 2 && !served) worthwhile_at_ = now;
  const Duration patience = kLinger + 2 * round_trip_ + (served ? kLinger + 2 * answer_time : 0s);
  if (now - worthwhile_at_ > patience || emitter_.worn_out()) stop(now);
}

double Caster::lane_room() const {
  // A caster that waits for its own source has multicast to spare, and may need the air to fetch.
  const double in_hand = plan_.symbols_waiting() * rate::kPacketBytes / pace_.rate();
  if (!on_lan() || !(stock_.held().all() || in_hand > (direct_.rate() > 0 ? kLaneClosesSeconds : kLaneOpensSeconds)))
    return 0;
  // Unicast is never the slower, and a probe of a large crowd does not time it.
  const double link = std::max(direct_link(), pace_.rate() / (1 - pace_.air_left()));
  const double room = std::min(link * pace_.air_left(), (settings_.cap - pace_.rate()) / 1.5);
  // In a short gap the multicast may need all of it for its own way up, and what that loses shows in no queue.
  return room > (kDirectRoomMin + (pace_.air_left() < kShortGap ? 1 : 0)) * pace_.rate() ? room : 0;
}

void Caster::relieve_lane(Time now) {
  const auto wants = direct_.hand_over();
  for (const auto& [want, loss] : wants) plan_.adopt(now, want, loss, 2 * wants.size() < crowd());
}

bool Caster::send_batch(Time now) {
  if (plan_.is_hungry() && direct_.backlog() > pace_.beacon()) relieve_lane(now);
  for (int left = pace_.batch(); left > 0; --left) {
    const auto choice = plan_.next(now, emitter_.counter());
    if (!choice) {
      const auto early = stock_.onward().next(now, plan_.wanted(), audience_.loss().share, plan_.spacing());
      if (!early) return false;
      pace_.on_sent(emitter_.add_recoded(now, *early));
      ++packets_sent_;
      continue;
    }
    pace_.on_sent(emitter_.add_data(now, *choice, stock_.bytes(choice->blob)));
    packets_sent_ += choice->blob.page ? 0 : 1;
    idle_ = false;
  }
  return true;
}

Time Caster::send_direct(Time now) {
  while (direct_.ready_at(now, pace_.bursts()) <= now) {
    const auto choice = direct_.next(now);
    if (!choice) return direct_.backlog() > 0s ? now + kWaitForSupply : kNever;
    const auto& [to, packet] = *choice;
    direct_.on_sent(emitter_.send_direct(now, packet, stock_.bytes(packet.blob), to));
    ++packets_sent_;
    idle_ = false;
  }
  return direct_.ready_at(now, pace_.bursts());
}

Time Caster::run(Time now) {
  const bool was_ending = ending_;
  if (now >= reviewed_at_ + kReviewEvery) review(now);
  if (ending_ && !was_ending) tick_soon(now);
  if (yielding_) return reviewed_at_ + kReviewEvery;
  const Time direct_due = send_direct(now);
  for (int batches = 0; !ended_ && batches < kBatchesMax; ++batches) {
    if (const Time ready_at = pace_.ready_at(now, has_work_); ready_at > now) return std::min(ready_at, direct_due);
    has_work_ = send_batch(now);
    emitter_.send_added();
    if (has_work_) continue;
    if (!plan_.idle() || direct_due != kNever) return std::min(now + kWaitForSupply, direct_due);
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
  pace_.on_sent(emitter_.send_tick(tick()));
  tick_due_ = ended_ && tick_gap_ == kTickGapMax ? kNever : now + tick_gap_;
  tick_gap_ = std::min(2 * tick_gap_, kTickGapMax);
  return tick_due_;
}

}  // namespace kestrel::cast
