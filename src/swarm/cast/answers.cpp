#include "swarm/cast/answers.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kCallersMax = 32;
constexpr Duration kSpread = 20ms, kTrainEndsAfter = 5ms, kForgetAfter = 2s;
constexpr Duration kSpacingMin = 1us, kBeaconMin = 40ms;
constexpr Duration kBunchGapMax = 3ms, kBunchSilenceMin = 70ms;
constexpr int kTimedMin = 3;

}  // namespace

void TrainTimer::add(Time at, const TrainPacket& packet) {
  // Packets that waited while this peer was busy all bear one time, which says nothing of the channel.
  if (std::exchange(train_, packet.train) != packet.train || at - first_at_ < kSpacingMin) {
    first_at_ = last_at_ = at;
    longest_ = 0s;
    lowest_ = highest_ = packet.place;
    timed_ = 0;
    return;
  }
  lowest_ = std::min(lowest_, packet.place);
  highest_ = std::max(highest_, packet.place);
  longest_ = std::max(longest_, at - std::exchange(last_at_, at));
  if (++timed_ < kTimedMin) return;
  // Part of a train may have waited for the next beacon.
  const Duration rest = at - first_at_ - longest_;
  const bool split = longest_ > std::max(kBeaconMin, 2 * rest) && rest >= kSpacingMin;
  rate_ = (timed_ - (split ? 1 : 0)) * rate::kPacketBytes / to_seconds(split ? rest : at - first_at_);
  survival_ = 1.0 * timed_ / std::max(timed_, highest_ - lowest_);
}

void BunchTimer::add(Time at, int missed) {
  const Duration gap = at - std::exchange(last_at_, at);
  bunched_ = bunched_ || gap < kBunchGapMax;
  if (gap < kBunchSilenceMin) return;
  const Duration period = at - std::exchange(began_at_, at);
  const bool held = gap > (missed + 1) * kCallGapMax;
  if (std::exchange(bunched_, false) && held && (period_ == 0s || period < period_)) period_ = period;
}

Answers::Caller* Answers::find(Time now, const Envelope& envelope) {
  const std::pair key(envelope.member, envelope.id);
  if (callers_.size() == kCallersMax && !callers_.contains(key)) return nullptr;
  Caller& caller = callers_[key];
  caller.heard_at = now;
  return &caller;
}

void Answers::on_call(Time now, const link::Address& from, const Envelope& envelope, const Call& call,
                      const Answer& answer) {
  Caller* caller = find(now, envelope);
  if (caller == nullptr) return;
  const int missed = caller->serial != 0 ? std::max(call.serial - caller->serial - 1, 0) : 0;
  if (missed > 0) caller->missed = call.serial - 1;
  caller->serial = call.serial;
  if (call.asks() && scope_of(envelope.id) == Scope::lan) caller->calls.add(now, missed);
  caller->address.reset();
  if (!call.asks() || CallCipher::lot_of(peer_.calls.own()) > call.limit) return;
  caller->address = {from.ip, call.port};
  caller->answer = answer;
  caller->due = std::min(caller->due, now + from_seconds(to_seconds(kSpread) * peer_.random.uniform()));
}

void Answers::on_train(Time now, const Envelope& envelope, const TrainPacket& packet) {
  Caller* caller = find(now, envelope);
  if (caller == nullptr) return;
  (packet.direct ? caller->direct : caller->cast).add(now, packet);
  caller->wide |= !packet.narrow;
  caller->due = now + kTrainEndsAfter;
}

Time Answers::poll(Time now) {
  std::erase_if(callers_, [&](const auto& entry) { return now - entry.second.heard_at > kForgetAfter; });
  Time due = kNever;
  for (auto& [key, caller] : callers_) {
    if (!caller.address) continue;
    if (now >= caller.due) caller.due = peer_.may_send_at(now, scope_of(key.second));
    if (now >= caller.due) {
      Answer& answer = caller.answer;
      answer.caller = key.first;
      answer.missed = caller.missed;
      answer.wide = caller.wide;
      answer.cast = caller.cast.rate();
      answer.direct = caller.direct.rate();
      answer.survival = caller.cast.survival();
      if (answer.dozing.beacon == 0 && answer.survival > 0)
        answer.dozing = {to_seconds(caller.calls.period()), answer.cast / answer.survival};
      peer_.outputs.unicast(*caller.address, peer_.calls.seal(link::Kind::cast_answer, key.second, answer.encode()));
      caller.due = kNever;
    }
    due = std::min(due, caller.due);
  }
  return due;
}

}  // namespace kestrel::cast
