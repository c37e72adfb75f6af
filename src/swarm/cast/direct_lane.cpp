#include "swarm/cast/direct_lane.hpp"

#include <numbers>
#include <numeric>

#include "swarm/cast/audience.hpp"

namespace kestrel::cast {
namespace {

// Unicast that keeps a longer queue, such as the gateway's own, goes first.
constexpr double kQueueGoal = 0.010;
constexpr double kStartStep = 0.1, kStepUp = 0.03, kStepDownMin = 0.01, kStepDownMax = 0.06;  // for each beacon
constexpr double kShareMin = 0.05, kShareMax = 3;  // since the room is only a guess
constexpr double kBucketSeconds = 0.006, kBatchSeconds = 0.003;
constexpr std::size_t kInTurnMax = 16;  // since each may keep a blob in memory
constexpr std::size_t kTurnPackets = 4, kQueuesKept = 3;
constexpr std::size_t kErrandsMax = 8192, kErrandsEachMin = 4;
constexpr double kPriorPackets = 200, kPassStep = 0.004;
// With little else to do, more packets cost nothing and may save a report.
constexpr double kSpareDeviations = 1.5;
constexpr Duration kLittleWork = 100ms;

// The mean of a normal variable's positive part.
double mean_excess(double mean, double deviation) {
  const double z = mean / deviation / std::numbers::sqrt2;
  return mean * std::erfc(-z) / 2 + deviation * std::exp(-z * z) * std::numbers::inv_sqrtpi / std::numbers::sqrt2;
}

}  // namespace

double DirectLane::Member::left() const {
  return std::transform_reduce(errands.begin(), errands.end(), 0.0, std::plus{},
                               [](const Errand& errand) { return std::max(errand.left, 0.0); });
}

void DirectLane::review(Time now, double room, Duration patience) {
  room_ = room;
  const auto is_gone = [&](const Entry& entry) { return room == 0 || now - entry.second.heard_at > patience; };
  std::erase_if(line_, [&](const Entry* entry) { return is_gone(*entry); });
  std::erase_if(members_, is_gone);
}

void DirectLane::on_report(Time now, const link::Address& from, const Report& report, Word word, Duration period) {
  if (room_ == 0) return;
  if (report.direct.queue) steer(now, *report.direct.queue, period);
  Entry& entry = *members_.try_emplace(from).first;
  Member& member = entry.second;
  member.heard_at = report.leaving ? kLongAgo : now;
  member.loss = word.loss;
  member.behind = word.behind;
  std::erase_if(member.errands,
                [&](const Errand& errand) { return report.leaving || errand.sent_at < now - word.lag; });
  // One that has joined anew counts from nothing.
  if (report.direct.heard == 0 && member.errands.empty()) member.sent = 0;
  member.survival =
      std::clamp((report.direct.heard + kPriorPackets * (1 - word.loss.share)) / (member.sent + kPriorPackets),
                 1 - word.loss.share, 1.0);

  const double deviations = backlog() < kLittleWork && word.behind == 0 ? kSpareDeviations : 0;
  const rate::Loss loss{1 - member.survival, word.loss.run};
  for (Want& want : word.wants) {
    if (member.errands.size() >= std::max(kErrandsMax / members_.size(), kErrandsEachMin)) break;
    if (std::ranges::any_of(member.errands, [&](const Errand& one) { return one.want.blob == want.blob; })) continue;
    const double packets = std::reduce(want.needs.begin(), want.needs.end()) / member.survival;
    const double left = packets + deviations * std::min(loss.deviation(packets) / member.survival, packets);
    std::vector<float> sent(want.needs.size());
    member.errands.push_back({std::move(want), std::move(sent), std::round(left)});
  }
  if (member.left() > 0 && std::ranges::count(line_, &entry) == 0) line_.push_back(&entry);
}

// No single member sets the pace.
void DirectLane::steer(Time now, double queue, Duration period) {
  queues_.push_back(queue);
  if (queues_.size() > kQueuesKept) queues_.pop_front();
  queue = quantile({queues_.begin(), queues_.end()}, 0.5);
  const double periods = std::min(1.0, to_seconds(now - std::exchange(steered_at_, now)) / to_seconds(period));
  const bool queued = queue >= kQueueGoal;
  if (!queued && line_.empty()) return;
  starting_ = starting_ && !queued;
  const double step_down = std::lerp(kStepDownMin, kStepDownMax, std::min(queue / kQueueGoal - 1, 1.0));
  const double step = queued ? -step_down : starting_ ? kStartStep : kStepUp;
  share_ = std::clamp(share_ * std::exp(step * periods), kShareMin, kShareMax);
}

Time DirectLane::ready_at(Time now, const Bursts& bursts) {
  if (rate() <= 0) return kNever;
  const double peak = rate() * bursts.haste();
  bucket_.fill(now, peak, kBucketSeconds * peak);
  return std::max(bursts.free_at(now), bucket_.credit() >= 0 ? now : bucket_.ready_at(peak, kBatchSeconds * peak));
}

std::optional<DirectLane::Choice> DirectLane::next(Time now) {
  for (std::size_t tries = 0; !line_.empty() && tries < kInTurnMax; ++tries) {
    const auto place =
        line_.begin() + static_cast<std::ptrdiff_t>(turns_ / kTurnPackets % std::min(line_.size(), kInTurnMax));
    Entry* const entry = *place;
    auto& [to, member] = *entry;
    const auto errand = std::ranges::find_if(member.errands, [](const Errand& one) { return one.left > 0; });
    if (errand == member.errands.end()) {
      line_.erase(place);
      continue;
    }
    const Supply::State state = supply_.prepare(now, errand->want.blob);
    if (state == Supply::State::failed) errand->left = 0;
    turns_ += state == Supply::State::ready ? 1 : kTurnPackets;
    if (state != Supply::State::ready) continue;
    errand->group = next_group(errand->want.needs, errand->sent, errand->group);
    ++errand->sent[errand->group], ++member.sent;
    errand->sent_at = now;
    if (--errand->left <= 0) line_.erase(place), line_.push_back(entry);
    return Choice{to, {errand->want.blob, *errand->want.layout, errand->group}};
  }
  return std::nullopt;
}

std::vector<std::pair<Want, rate::Loss>> DirectLane::hand_over() {
  struct Demand {
    double all = 0, most = 0;
  };
  std::map<Blob, Demand, std::greater<>> demands;  // among equals the last, since members list the first ones first
  for (const Entry* entry : line_) {
    for (const Errand& errand : entry->second.errands) {
      if (errand.left <= 0) continue;
      Demand& demand = demands[errand.want.blob];
      demand = {demand.all + errand.left, std::max(demand.most, errand.left)};
    }
  }
  const auto best =
      std::ranges::max_element(demands, {}, [](const auto& one) { return one.second.all / one.second.most; });
  std::vector<std::pair<Want, rate::Loss>> wants;
  if (best == demands.end()) return wants;
  for (Entry* entry : line_) {
    Member& member = entry->second;
    for (Errand& errand : member.errands) {
      if (errand.want.blob != best->first || std::exchange(errand.left, 0) <= 0) continue;
      Want& want = wants.emplace_back(errand.want, member.loss).first;
      for (std::size_t group = 0; group < want.needs.size(); ++group)
        want.needs[group] = std::max(0.F, want.needs[group] - static_cast<float>(member.survival) * errand.sent[group]);
    }
  }
  return wants;
}

double DirectLane::first_pass(double symbols, double segment_symbols, double multicast_rate, std::size_t crowd) const {
  double low = 0, high = 1 / (1 - Hearing::kLossMax), owed = 0;
  if (2 * members_.size() <= crowd) return high;
  for (const auto& [address, member] : members_) owed += std::max(member.left(), member.behind / member.survival);
  const auto packets_after = [&](double pass) {
    double packets = owed;
    for (const auto& [address, member] : members_) {
      const double deviation = (member.loss.deviation(pass * segment_symbols) + 1) / segment_symbols;
      packets += symbols * mean_excess(1 - pass * (1 - member.loss.share), deviation) / member.survival;
    }
    return packets * std::max(1.0, 1.0 * crowd / members_.size());
  };
  while (high - low > kPassStep) {
    const double pass = (low + high) / 2;
    (packets_after(pass) / rate() > pass * symbols / multicast_rate ? low : high) = pass;
  }
  return high;
}

Duration DirectLane::backlog() const {
  double packets = 0;
  for (const Entry* entry : line_) packets += entry->second.left();
  return packets > 0 ? from_seconds(packets * rate::kPacketBytes / rate()) : 0s;
}

}  // namespace kestrel::cast
