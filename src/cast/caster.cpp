#include "cast/caster.hpp"

namespace kestrel::cast {
namespace {

constexpr int kTrainsMax = 3, kCrowdTrainsMax = 20;
constexpr std::size_t kCrowd = 8;                           // wishers
constexpr Duration kAnswerTime = 80ms, kGatherTime = 15ms;  // for the first answer, and then for more
constexpr double kAirtimeGain = 1.2;                        // that multicast must promise
constexpr double kSoundSurvival = 0.35, kRecentSurvivalDoubt = 0.97;
// Ticks follow a change quickly, each gap twice the last, so that one gets through.
constexpr Duration kTickGapFirst = 10ms, kTickGapMax = 160ms;
constexpr Duration kReviewEvery = 50ms, kWaitForSupply = 4ms, kLinger = 1s, kEnding = 1s;
// There is one report in turn for so many packets, and at most one urgent one for so many. Both come more often while
// the rate is being found, or while the channel has nothing else to carry.
constexpr double kReportPackets = 220, kStartingReportPackets = 60, kUrgentPackets = 130, kIdleUrgentPackets = 12;
constexpr double kSpreadPackets = 3;  // for each member, so that the first to report a loss speaks for the rest
constexpr Duration kReportGapMin = 10ms, kReportGapMax = 120ms, kUrgentGapMin = 25ms, kProbingGap = 40ms;
constexpr std::size_t kRoundTripsKept = 15;
constexpr int kBatchesMax = 8;  // in one poll, so that input is read between them

// For members to hear the first ticks and stop their unicast, and for the queue that it has made to empty.
Duration hush_time(Duration round_trip) { return std::min<Duration>(20ms + round_trip * 3 / 2, 200ms); }

}  // namespace

Caster::Caster(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
               Outputs& outputs)
    : settings_(settings),
      emitter_(suite, settings.invitation, settings.witnesses.front(), assembler.coder(), outputs),
      stock_(assembler, settings.slot, outputs),
      audience_(suite, settings.invitation.key),
      round_trip_(settings.round_trip),
      train_due_(now + (on_lan() ? hush_time(round_trip_) : 0s)),
      worthwhile_at_(now),
      eligible_at_(now),
      tick_due_(now),
      tick_gap_(kTickGapFirst) {}

bool Caster::on_report(Time now, const Envelope& envelope, ByteSpan datagram) {
  const auto heard = audience_.receive(now, envelope, datagram);
  if (!heard || heard->report.end > emitter_.counter()) return false;
  const Report& report = heard->report;
  if (report.leaving) return true;
  answered_at_ = std::min(answered_at_, now);
  round_trips_.push_back(to_seconds(rate::age_of(report.echo, now)));
  if (round_trips_.size() > kRoundTripsKept) round_trips_.pop_front();
  round_trip_ = from_seconds(quantile({round_trips_.begin(), round_trips_.end()}, 0.5));
  plan_.on_report(now, envelope.member, heard->lagging, report);
  if (running()) pace_->on_report(now, envelope.member, report, round_trip_, report_gap());
  return true;
}

Time Caster::poll(Time now) {
  const Time due = stage_ == Tick::Stage::probing ? probe(now) : running() ? run(now) : kNever;
  return std::min(due, send_ticks(now));
}

void Caster::set_eligible(Time now, bool eligible) {
  if (eligible) eligible_at_ = now;
  if (now - eligible_at_ > kLinger) stop(now);
}

void Caster::end(Time now, End why) {
  if (end_) return;
  end_ = why;
  stage_ = Tick::Stage::ended;
  tick_soon(now);
}

// ---- Probing ----

// A crowd that has just arrived fills the channel with handshakes, and takes a while to fall quiet.
int Caster::trains_max() const {
  return std::max(settings_.wishers, wishers_.size()) >= kCrowd ? kCrowdTrainsMax : kTrainsMax;
}

Time Caster::probe(Time now) {
  const Time judge_at = answered_at_ == kNever ? train_due_ : std::min(train_due_, answered_at_ + kGatherTime);
  if (now < judge_at) return judge_at;
  answered_at_ = kNever;
  const std::optional<End> against = judge(now);
  if (!against) return now;
  if (now < train_due_ && !conclusive_) return train_due_;
  if (trains_++ >= trains_max() || conclusive_) return end(now, *against), kNever;
  audience_.start_afresh(emitter_.counter());
  emitter_.send_tick(tick());
  emitter_.send_train(now, std::nullopt);
  for (const link::Address& witness : settings_.witnesses) {
    if (on_lan()) emitter_.send_train(now, witness);
  }
  tick_soon(now);
  train_sent_at_ = now;
  return train_due_ = now + kAnswerTime + round_trip_ * 5 / 4;
}

std::optional<Caster::End> Caster::judge(Time now) {
  audience_.review(now, 1h);
  const Audience::Finding found = audience_.finding();
  if (found.cast == 0 || (found.direct == 0 && on_lan())) return End::unheard;
  // A full queue has dropped most of the train, and the rest then seem to have come faster than they did.
  if (audience_.survival() < kSoundSurvival && trains_ < trains_max()) return End::unheard;
  promise_ = std::min(found.cast, settings_.cap);
  members_min_ = 1 + static_cast<std::size_t>(std::max(1.0, kAirtimeGain * found.direct / found.cast));
  conclusive_ = found.members >= settings_.wishers && now >= train_sent_at_ + 3 * kGatherTime + round_trip_;
  if (found.members < members_min_) return End::unheard;
  if (promise_ < found.bar) return End::beaten;
  learnt_ ? pace_.emplace(now, *learnt_, settings_.cap) : pace_.emplace(now, found.link, settings_.cap);
  stage_ = Tick::Stage::running;
  worthwhile_at_ = now;
  tick_soon(now);
  return std::nullopt;
}

// ---- Running ----

Duration Caster::packet_times(double count) const { return from_seconds(count * rate::kPacketBytes / pace_->rate()); }

Duration Caster::report_gap() const {
  return std::clamp(packet_times(pace_->starting() ? kStartingReportPackets : kReportPackets), kReportGapMin,
                    kReportGapMax);
}

Tick Caster::tick() const {
  Tick tick{.stage = stage_, .whole = stock_.held().all(), .port = settings_.port};
  tick.gap = tick.urgent_gap = kProbingGap + round_trip_ / 4;
  if (!running()) return tick;
  const auto members = static_cast<Duration::rep>(std::max<std::size_t>(audience_.size(), 1));
  const double urgent_packets = (idle_ && tick.whole) || ending_ ? kIdleUrgentPackets : kUrgentPackets;
  tick.idle = idle_;
  tick.asking = plan_.asking();
  tick.rate = pace_->rate();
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
  audience_.review(now, 2s + 2 * round_trip_ + 8 * state.gap);
  // Each member's figure is slow to forget a spell of overflow, and too low a one would waste packets.
  const double survival = std::max(audience_.survival(), kRecentSurvivalDoubt * pace_->survival() * audience_.spread());
  plan_.set_conditions({survival, pace_->rate() / rate::kPacketBytes, audience_.size(), round_trip_, ending_});
  plan_.trim(now);
  stock_.trim(now);
  // Members that have finished may never be heard to leave.
  const bool served = state.idle && state.whole;
  if (audience_.size() >= members_min_ && !served) worthwhile_at_ = now;
  const Duration patience = kLinger + 2 * round_trip_ + (served ? kLinger + 2 * state.urgent_gap : 0s);
  if (audience_.size() == 0 || now - worthwhile_at_ > patience || emitter_.worn_out()) end(now, End::served);
}

bool Caster::send_batch(Time now) {
  const int count = pace_->batch();
  for (int place = 0; place < count; ++place) {
    const auto choice = plan_.next(now, emitter_.counter());
    if (!choice) return false;
    pace_->on_sent(emitter_.send_data(now, *choice, stock_.bytes(choice->blob), rate::half_of(place, count)));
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
  for (int batches = 0; running() && batches < kBatchesMax; ++batches) {
    if (const Time ready_at = pace_->ready_at(now); ready_at > now) return ready_at;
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
  if (pace_) pace_->on_sent(bytes);
  tick_due_ = end_ && tick_gap_ == kTickGapMax ? kNever : now + tick_gap_;
  if (stage_ != Tick::Stage::probing || !on_lan()) tick_gap_ = std::min(2 * tick_gap_, kTickGapMax);
  return tick_due_;
}

}  // namespace kestrel::cast
