#include "swarm/cast/probe.hpp"

#include <set>

#include "swarm/cast/audience.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kCastWanted = 6, kDirectWanted = 3, kDirectTrainsMax = 6, kMissedOnRadio = 3;
constexpr Duration kCallGapFirst = 10ms, kTrainGap = 5ms, kDrainTime = 20ms, kCrowdPatience = 2500ms;
constexpr std::uint8_t kWidePackets = 3;  // too few to be timed
constexpr double kTrainPacketsMin = 8, kTrainPacketsMax = 16;
constexpr double kTrainSeconds = 0.1, kCapShare = 0.5, kCallShare = 0.05;  // of --up

std::uint8_t train_length(double cap) {
  const double packets = std::min(kTrainSeconds * cap / rate::kPacketBytes, kTrainPacketsMax);
  return packets < kTrainPacketsMin ? 0 : static_cast<std::uint8_t>(packets);
}

}  // namespace

Probe::Probe(Time now, const Settings& settings, const Peer& peer)
    : settings_(settings),
      peer_(peer),
      train_length_(train_length(peer.up_cap(scope()))),
      call_due_(now),
      call_gap_(kCallGapFirst) {
  prolong(now);
  // From far away, to ask first would cost a round trip.
  if (scope() == Scope::routed) begin_timing(now), train_due_ = now;
}

void Probe::prolong(Time now) { deadline_ = now + 3 * (kBeaconWait + settings_.round_trip); }

void Probe::begin_timing(Time now) {
  timing_since_ = call_due_ = now;
  call_gap_ = kCallGapFirst;
  prolong(now);
}

void Probe::on_answer(Time now, MemberId member, const link::Address& from, const Answer& answer) {
  witnesses_[member] = {from, answer};
  if (witnesses_.size() > kWitnessesMax) witnesses_.erase(std::prev(witnesses_.end()));
  // The answer has come through the same queues as the last of the unicast.
  if (answer.paused && timing_since_ != kNever && trains_ == 0)
    train_due_ = std::min(train_due_, now + kDrainTime + std::min<Duration>(now - timing_since_, 160ms) / 2);
}

std::uint16_t Probe::limit() const {
  return witnesses_.size() < kWitnessesMax ? UINT16_MAX : CallCipher::lot_of(witnesses_.rbegin()->first);
}

Finding Probe::finding() const {
  std::vector<Answer> answers;
  answers.reserve(witnesses_.size());
  for (const auto& [id, witness] : witnesses_) answers.push_back(witness.answer);
  const auto most = [&](auto holds) { return 2 * std::ranges::count_if(answers, holds) > std::ssize(witnesses_); };
  const auto middling = [&](auto value_of, double share = 0.5) {  // of those that know
    std::vector<double> values;
    values.reserve(answers.size());
    for (const Answer& answer : answers) values.push_back(std::invoke(value_of, answer));
    std::erase(values, 0);
    return quantile(std::move(values), share);
  };
  // Other traffic can only slow a train. But for very few members, one lucky train would tip the verdict.
  const double direct_share = witnesses_.size() > kDirectWanted ? 1 : 0.5;
  // Lots are uniform, so the highest of the lowest few tells the size of the crowd.
  Finding found{.members = witnesses_.size() * (UINT16_MAX + 1) / (limit() + 1U),
                .keeps_up = most([](const Answer& one) { return one.unicast.keeps_up; }),
                .fresh = most(&Answer::fresh),
                .resumed = settings_.shared,
                .tested = from_seconds(middling([](const Answer& one) { return to_seconds(one.unicast.tested); })),
                .cast = train_length_ == 0 ? peer_.up_cap(scope()) : std::min(middling(&Answer::cast), kTrainRateMax),
                .direct = std::min(middling(&Answer::direct, direct_share), kTrainRateMax),
                .survival = train_length_ == 0 ? 1 : middling(&Answer::survival),
                .rival = most([](const Answer& one) { return one.rival > 0; }) ? middling(&Answer::rival) : 0};
  if (most([](const Answer& one) { return one.dozing.beacon > 0; })) {
    found.beacon = middling([](const Answer& one) { return one.dozing.beacon; });
    found.beacon_link = middling([](const Answer& one) { return one.dozing.link; });
  }
  const auto wide = static_cast<std::size_t>(std::ranges::count(answers, true, &Answer::wide));
  found.narrow = settings_.narrow || 2 * wide < count_with(&Answer::cast);
  std::vector<double> goodputs;
  for (const Answer& answer : answers) {
    goodputs.push_back(answer.unicast.goodput);
    found.carried += goodputs.back() * static_cast<double>(found.members) / static_cast<double>(witnesses_.size());
  }
  found.unicast = quantile(std::move(goodputs), 0.5);
  return found;
}

std::size_t Probe::count_with(double Answer::*rate) const {
  return std::ranges::count_if(witnesses_, [&](const auto& entry) { return entry.second.answer.*rate > 0; });
}

bool Probe::lacks_cast() const {
  return train_length_ > 0 &&
         count_with(&Answer::cast) < std::clamp<std::size_t>(witnesses_.size() * 3 / 4, 2, kCastWanted);
}

bool Probe::lacks_direct() const {
  if (train_length_ == 0 || scope() != Scope::lan) return false;
  // The more that unicast would have to carry, the less it matters how fast it is.
  const Finding found = finding();
  const double needed = found.cast * static_cast<double>(found.members) / kTrainRateMax;
  return count_with(&Answer::direct) < (needed > 5 ? 0 : needed > 1 ? 1 : std::min(kDirectWanted, witnesses_.size()));
}

// On cables, members do not each lose different packets.
bool Probe::seems_radio() const {
  std::set<std::uint8_t> missed;
  for (const auto& [id, witness] : witnesses_) missed.insert(witness.answer.missed);
  return missed.size() - missed.count(0) >= kMissedOnRadio;
}

Time Probe::poll(Time now, Call call) {
  const Finding found = finding();
  if (stage() == Call::Stage::asking) {
    const bool behind = !found.keeps_up && (found.tested > 0s || found.members >= kCrowd);
    const bool tested = found.tested >= kTestTime || settings_.shared || seems_radio() || now >= deadline_;
    if (found.members >= 2 && ((behind && tested) || found.rival > 0)) begin_timing(now);
  }
  const bool timed = stage() == Call::Stage::timing && found.members >= 2 && !lacks_cast() && !lacks_direct();
  // A crowd takes a while to fall quiet, and has no hope without a cast.
  const Time deadline = deadline_ + (stage() == Call::Stage::timing && found.members >= kCrowd ? kCrowdPatience : 0s);
  if (timed || now >= deadline) return kNever;
  if (now >= train_due_) send_next_train(now);
  if (now >= call_due_) call_due_ = peer_.may_send_at(now, scope());
  if (now >= call_due_) send_call(now, std::move(call), found.members);
  return std::min({call_due_, train_due_, deadline});
}

void Probe::send_call(Time now, Call call, std::size_t members) {
  call.stage = stage();
  call.limit = limit();
  call.serial = ++calls_;
  call.members = static_cast<std::uint32_t>(members);
  const ByteView datagram = peer_.calls.seal(link::Kind::cast_call, settings_.id, call.encode());
  const double bytes = 1.0 * static_cast<double>(datagram.size()) + settings_.towards.header_bytes();
  peer_.outputs.multicast(scope(), settings_.towards, datagram);
  // Each call brings answers, which would only add to a LAN's queue.
  const bool answered = scope() == Scope::lan && (members > 0 || settings_.shared);
  const Duration queued = answered ? (settings_.round_trip - kCallGapMax) / 2 : 0s;
  call_due_ = now + std::max({call_gap_, queued, from_seconds(bytes / (kCallShare * peer_.up_cap(scope())))});
  call_gap_ = std::min(call_gap_ * 5 / 4, kCallGapMax + settings_.round_trip / 8);
}

// One at a time, or a short queue would drop the later ones.
void Probe::send_next_train(Time now) {
  train_due_ = now + kTrainGap + settings_.round_trip;
  if (lacks_cast() && now >= cast_train_due_) {
    cast_train_due_ = now + settings_.round_trip +
                      std::clamp(now - timing_since_, kBeaconWait / 4, kBeaconWait) * (scope() == Scope::lan ? 1 : 2);
    return send_train(now, std::nullopt);
  }
  if (!lacks_direct() || direct_trains_ == kDirectTrainsMax) return;
  send_train(
      now,
      std::next(witnesses_.begin(), static_cast<std::ptrdiff_t>(direct_trains_++ % witnesses_.size()))->second.address);
  if (direct_trains_ >= std::min(kDirectWanted, witnesses_.size()))
    train_due_ += kBeaconWait / 4 + settings_.round_trip;
}

void Probe::send_train(Time now, const std::optional<link::Address>& to) {
  const auto send = [&](std::uint8_t length, bool narrow) {
    ++trains_;
    for (std::uint8_t place = 0; place < length; ++place) {
      const TrainPacket packet{to.has_value(), trains_, place, narrow};
      const ByteView datagram = peer_.calls.seal(link::Kind::cast_probe, settings_.id, packet.encode());
      to ? peer_.outputs.unicast(*to, datagram) : peer_.outputs.multicast(scope(), settings_.towards, datagram);
    }
  };
  // Long packets may be dropped in silence. A few go ahead of the narrow ones, in case it was only a full queue.
  const auto is_wide = [](const auto& entry) { return entry.second.answer.wide; };
  const bool doubts = !settings_.narrow && now - kBeaconWait - settings_.round_trip > first_train_at_ &&
                      std::ranges::none_of(witnesses_, is_wide);
  if (trains_ == 0) first_train_at_ = now;
  if (doubts) send(kWidePackets, false);
  send(train_length_, settings_.narrow || doubts);
  // The channel carries at least what unicast has been getting through it.
  const Finding found = finding();
  const double bytes = train_length_ * rate::kPacketBytes;
  const double rate = std::max({found.carried, found.cast, found.direct, bytes / kTrainSeconds * 3});
  train_due_ = now + kTrainGap + from_seconds(bytes / std::min(rate, kCapShare * peer_.up_cap(scope())));
  call_gap_ = kCallGapFirst;
}

}  // namespace kestrel::cast
