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
constexpr double kDirectGainMin = 0.05;  // over multicast alone, for which it is worth filling the air
constexpr double kAirLossMin = 0.03;
constexpr std::uint64_t kLossKnownAfter = 500;  // packets
constexpr std::size_t kRoundTripsKept = 15;
constexpr std::uint32_t kUnaskedSegments = 16;
constexpr int kBatchesMax = 8;  // in one poll, so that input is read between them

}  // namespace

Caster::Caster(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
               Outputs& outputs)
    : settings_(settings),
      outputs_(outputs),
      emitter_(suite, settings.invitation, settings.towards, assembler.coder(), outputs),
      stock_(assembler, settings.slot, outputs),
      audience_(suite, settings.invitation.key, settings.survival),
      pace_(now, settings.link, settings.direct / settings.survival, settings.cap),
      expected_(settings.members),
      round_trip_(settings.round_trip),
      began_at_(now),
      worthwhile_at_(now),
      tick_due_(now),
      tick_gap_(kTickGapFirst) {
  review(now);
  if (settings.fresh)
    plan_.on_report(now, {}, {.runs = {{0, std::min(stock_.held().size(), kUnaskedSegments)}}}, false);
}

bool Caster::on_report(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram) {
  const auto heard = audience_.receive(now, from, envelope, datagram);
  if (!heard || heard->end > emitter_.counter()) return false;
  const Report& report = *heard;
  if (report.leaving) return true;
  round_trips_.push_back(to_seconds(rate::age_of(report.echo, now)));
  if (round_trips_.size() > kRoundTripsKept) round_trips_.pop_front();
  round_trip_ = from_seconds(quantile({round_trips_.begin(), round_trips_.end()}, 0.5));
  round_trip_min_ = std::min(round_trip_min_, round_trip_);
  plan_.on_report(now, from, report, audience_.is_from_behind(report));
  if (!report.stretch || audience_.is_from_deaf(report)) return true;
  // Beyond a LAN, the way back has queues of its own.
  pace_.on_report(now, envelope.member, report, round_trip_, on_lan() ? round_trip_min_ : round_trip_, report_gap());
  if (direct_.rate() > 0 && !idle_) direct_.on_queue(now, report.stretch->direct_queue, pace_.beacon() + 1ms);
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
  ending_ = stock_.held().all() && plan_.running_out();
  const Tick state = tick();
  const Duration answer_time = 2 * round_trip_ + pace_.beacon() + state.spread + state.rest + kReviewEvery;
  if (now - began_at_ > kLinger + 2 * answer_time) expected_ = 0;
  audience_.review(now, emitter_.counter(), 2s + 2 * round_trip_ + 8 * state.gap, kLinger + 4 * answer_time);
  plan_.review(now, emitter_.counter(), {audience_.loss(), rate() / rate::kPacketBytes, crowd(), answer_time});
  stock_.trim(now);

  const double room = std::min(direct_link() * pace_.air_left(), (settings_.cap - pace_.rate()) / 1.5);
  const bool pays = on_lan() && room > kDirectGainMin * pace_.rate() * crowd();
  direct_.set_room(pays ? room : 0);

  // Members that have finished may never be heard to leave.
  const bool served = state.idle && state.whole;
  if (crowd() >= 2 && !served) worthwhile_at_ = now;
  const Duration patience = kLinger + 2 * round_trip_ + (served ? kLinger + 2 * answer_time : 0s);
  if (now - worthwhile_at_ > patience || emitter_.worn_out()) stop(now);
}

double Caster::send_copy(const link::Address& to, ByteView datagram) {
  outputs_.unicast(to, datagram);
  ++packets_sent_;
  return static_cast<double>(datagram.size() + to.header_bytes());
}

bool Caster::send_to_few(Time now, const Plan::Choice& choice) {
  const auto few = static_cast<double>(choice.only_for.size());
  const bool has_lane = direct_.ready_at(now, pace_.bursts()) < now + kWaitForSupply;
  // A multicast would also have helped some who have yet to ask.
  const bool is_cheaper = has_lane || (std::isinf(settings_.cap) && 2 * (few + 1) * pace_.best_rate() < direct_link());
  if (few == 0 || !on_lan() || !is_cheaper) return false;
  const Bytes datagram = emitter_.seal_direct(now, choice, stock_.bytes(choice.blob));
  for (const link::Address& to : choice.only_for) {
    const double bytes = send_copy(to, datagram);
    has_lane ? direct_.on_sent(bytes) : pace_.on_sent(bytes * pace_.best_rate() / direct_link());
  }
  return true;
}

bool Caster::send_batch(Time now) {
  const int count = pace_.batch();
  for (int place = 0; place < count; ++place) {
    const auto choice = plan_.next(now, emitter_.counter());
    if (!choice) {
      const auto early = stock_.onward().next(now, plan_.wanted(), audience_.loss().share);
      if (!early) return false;
      pace_.on_sent(emitter_.send_recoded(now, *early, rate::half_of(place, count)));
      ++packets_sent_;
      continue;
    }
    if (send_to_few(now, *choice)) continue;
    pace_.on_sent(emitter_.add_data(now, *choice, stock_.bytes(choice->blob), rate::half_of(place, count)));
    packets_sent_ += choice->blob.page ? 0 : 1;
    idle_ = false;
  }
  return true;
}

Time Caster::send_direct(Time now) {
  while (direct_.ready_at(now, pace_.bursts()) <= now) {
    if (direct_to_.empty()) {
      const auto choice = audience_.addresses().empty() ? std::nullopt : plan_.next(now, emitter_.counter());
      if (!choice) return kNever;
      direct_packet_ = emitter_.seal_direct(now, *choice, stock_.bytes(choice->blob));
      direct_to_ = audience_.addresses();
    }
    direct_.on_sent(send_copy(direct_to_.back(), direct_packet_));
    direct_to_.pop_back();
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
    if (const Time ready_at = pace_.ready_at(now); ready_at > now) return std::min(ready_at, direct_due);
    const bool whole = send_batch(now);
    emitter_.send_added();
    if (whole) continue;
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
