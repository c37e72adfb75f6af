#include "swarm/cast/plan.hpp"

#include <numeric>

namespace kestrel::cast {
namespace {

// Segments take turns, so that a run of losses is spread over many. But those in turn are in every member's memory, and
// a newer version throws them away. So they hold at most these bytes, and these seconds or that share of the version.
constexpr double kWidthPerRun = 1.5, kWidthMin = 2;
constexpr double kInTurnBytesMax = 64 << 20, kInTurnSecondsMax = 12, kInTurnShareMax = 0.25;
constexpr double kWasteOverLag = 9;
// A first pass should leave this many members short. Fewer would waste packets, and more would cost reports.
constexpr double kShortMembers = 5;
// In standard deviations. A repair that falls short costs a report, and one that is too long costs the channel.
constexpr double kRepairMargin = -0.4, kPageMargin = 2, kSpareMargin = 3;
constexpr double kSpareRuns = 3;  // of losses, which could take all of a short repair
// A member waits if it lacks more of a segment than chance explains. So that is the most that it can cost the rest.
constexpr double kPromptDeviations = 2.5, kPromptShareMin = 0.07, kPromptShareMax = 0.2;
// Mixing a packet, or taking one in, costs far less if the one before was of the same group. So the groups of many
// packets are chosen at once, and sorted. That is never all that is left, since a claim may shrink.
constexpr double kBurstShare = 0.6;
constexpr double kBurstPackets = 24;  // over the length of a run of losses, which must not fall on one group
// Sparse mixes save both ends processor time, and waste a few packets. They are chosen as for a member that loses so
// little, since a strip must not bring the luckiest more than it can use.
constexpr double kSparseFromPackets = 4000, kLuckiestLoss = 0.1;
constexpr std::size_t kClaimsMax = 2048, kWholeNeedsMax = 96, kVotersMax = 15;
constexpr Duration kMemory = 3s, kWorkInHand = 300ms;

// No counts stand for the whole blob.
std::vector<float> needs_of(const code::Layout& layout, const wire::GroupCounts& counts = {}) {
  std::vector<float> needs(layout.groups());
  for (std::uint32_t group = 0; group < layout.groups(); ++group) {
    const std::uint32_t owned = layout.owned(group);
    needs[group] = counts.size() == needs.size() ? std::min<std::uint32_t>(counts[group], owned) : owned;
  }
  return needs;
}

using Edges = std::vector<std::pair<std::uint32_t, int>>;

Edges sum_of(const Edges& sorted, Edges more) {
  std::ranges::sort(more);
  Edges all(sorted.size() + more.size()), sum;
  std::ranges::merge(sorted, more, all.begin());
  sum.reserve(all.size());
  for (const auto& edge : all) {
    if (sum.empty() || sum.back().first != edge.first) {
      sum.push_back(edge);
    } else {
      sum.back().second += edge.second;
      if (sum.back().second == 0) sum.pop_back();
    }
  }
  return sum;
}

}  // namespace

// ---- Needs ----

std::vector<Want> Plan::on_report(Time now, const link::Address& from, const Report& report, bool behind) {
  if (report.end < forgotten_) return {};
  count_votes(from, report);
  for (const Need& need : report.needs) take_need(now, report, behind, need);
  take_runs(now, report);
  admit(now);
  return std::exchange(left_, {});
}

void Plan::adopt(Time now, const Want& want, const rate::Loss& loss, bool waits) {
  if (Entry* entry = job_for(want.blob))
    claim(now, *entry, waits ? kWaiting : kRepair, want.needs, entry->second.sent, loss);
}

void Plan::presume(Time now, std::uint32_t segments) {
  wanted_.set_range(0, std::min(segments, wanted_.size()), true);
  admit(now);
}

// A segment has a first pass if half of the crowd lacks all of it.
void Plan::count_votes(const link::Address& from, const Report& report) {
  const auto own = std::ranges::find(voters_, from, [](const auto& voter) { return voter.first; });
  if (!report.in_turn && (own == voters_.end() ? voters_.size() == kVotersMax : report.runs.empty())) return;
  Edges changed;
  const auto count = [&](const std::vector<Report::Run>& runs, int votes) {
    for (const auto& [first, length] : runs) changed.insert(changed.end(), {{first, votes}, {first + length, -votes}});
  };
  if (own != voters_.end()) count(own->second, -1), voters_.erase(own);
  count(voters_.emplace_back(from, report.runs).second, 1);
  const std::size_t voters = std::clamp<std::size_t>(conditions_.members, 1, kVotersMax);
  for (; voters_.size() > voters; voters_.pop_front()) count(voters_.front().second, -1);
  vote_edges_ = sum_of(vote_edges_, std::move(changed));

  std::uint32_t since = 0;
  for (std::size_t votes = 0; const auto& [segment, change] : vote_edges_) {
    if (segment > wanted_.size()) return;
    if (2 * votes >= voters) wanted_.set_range(since, segment, true);
    since = segment, votes += change;
  }
}

void Plan::take_runs(Time now, const Report& report) {
  const Bitmap& held = supply_.held();
  for (std::size_t taken = 0, listed = 0; const auto& [first, count] : report.runs) {
    const std::uint32_t end = std::min(first + count, held.size());
    // What the caster has yet to fetch, the crowd cannot have had from it.
    for (std::uint32_t from = held.find(false, first); from < end; from = held.find(false, held.find(true, from)))
      wanted_.set_range(from, std::min(held.find(true, from), end), true);
    // Runs that were drawn at random differ in each report, and would use up the claims.
    if (++listed > Report::kRunsMax / 2 && !held.all() && claims_ >= kWholeNeedsMax) continue;
    // It passes over those whose first pass is still to come.
    const auto next = [&](std::uint32_t from) {
      return held.find(true, std::min(wanted_.find(false, from), passed_.find(true, from)));
    };
    for (std::uint32_t segment = next(first); segment < end && taken++ < kWholeNeedsMax; segment = next(segment + 1)) {
      if (!awaits_pass(segment)) take_need(now, report, true, {.blob = {segment}, .waits = true});
    }
  }
}

Plan::Entry* Plan::job_for(const Blob& blob) {
  if (claims_ >= kClaimsMax) return nullptr;
  if (const auto found = jobs_.find(blob); found != jobs_.end()) return &*found;
  auto layout = supply_.layout(blob);
  if (!layout) return nullptr;
  if (!blob.page) symbols_mean_ += (layout->symbols() - symbols_mean_) / ++jobs_made_;
  return &*jobs_.emplace(blob, Job{std::move(layout)}).first;
}

void Plan::take_need(Time now, const Report& report, bool behind, const Need& need) {
  Entry* entry = job_for(need.blob);
  if (entry == nullptr) return;
  const Job& job = entry->second;
  const std::int64_t sent = job.sent - (job.log.end() - std::ranges::lower_bound(job.log, report.end));
  const bool unsent = !need.blob.page && (!passed_.test(*need.blob.segment) || (sent == 0 && job.first_need > 0));
  const Rank rank = need.blob.page      ? kPage
                    : !need.waits       ? kRepair
                    : unsent && !behind ? kFirst
                                        : kWaiting + standing_of(report.lack);
  const rate::Loss loss = rank == kFirst ? conditions_.loss : report.hearing.loss(conditions_.loss);
  std::vector<float> needs = needs_of(*job.layout, need.counts);
  if (rank == kPage || rank == kFirst || !conditions_.first_pass)
    return claim(now, *entry, rank, std::move(needs), sent, loss);
  // A later report will say what the multicast has left of it.
  if (sent == job.sent && !is_under_way(*entry)) left_.push_back({need.blob, job.layout, std::move(needs)});
}

bool Plan::is_under_way(const Entry& entry) const {
  return awaits_pass(*entry.first.segment) || std::ranges::any_of(queues_, [&](const auto& one) {
           return one.first != kSpare && std::ranges::count(one.second, &entry, &Claim::entry) > 0;
         });
}

void Plan::claim(Time now, Entry& entry, Rank rank, std::vector<float> needs, std::int64_t sent, const rate::Loss& loss,
                 const std::vector<float>& since) {
  const double total = std::reduce(needs.begin(), needs.end());
  const auto until = [&](double deviations) { return sent + packets_for(total, deviations, loss); };
  const double margin = rank == kFirst ? first_margin() : rank == kPage ? kPageMargin : kRepairMargin;
  if (rank == kFirst) {
    if (passed_.set(*entry.first.segment)) entry.second.first_from = sent;
    entry.second.first_need = std::max(entry.second.first_need, total);
  }
  // A member that waits may have gone by the time that its turn comes. If it has not, it asks again.
  const Time lapses_at = rank >= kWaiting ? now + kMemory + 2 * conditions_.answer_time : kNever;
  raise(rank, {&entry, rank == kFirst ? sent + first_packets(total) : until(margin), needs, since, lapses_at});
  // With nothing else to send, more packets cost nothing and may save a round trip.
  const double spare = kSpareMargin * (1 + std::min(1.0, to_seconds(conditions_.answer_time)));
  if (rank == kFirst) std::ranges::fill(needs, 0.5F);  // so that what members go on to ask for outweighs it
  if (supply_.held().all())
    raise(kSpare, {&entry, until(margin + spare) + std::llround(kSpareRuns * std::min(loss.run, 8.0)), needs});
}

std::int64_t Plan::packets_for(double need, double deviations, const rate::Loss& loss) const {
  return std::llround(std::max(need, (need + deviations * std::sqrt(need * scatter(loss))) / (1 - loss.share)));
}

// Roughly the point of the normal distribution beyond which kShortMembers of the audience lie.
double Plan::first_margin() const {
  const double odds = std::max(1.0, static_cast<double>(conditions_.members) / kShortMembers);
  return std::max(kRepairMargin, std::sqrt(2 * std::log(odds)) - 0.9);
}

std::int64_t Plan::first_packets(double need) const {
  const std::int64_t usual = packets_for(need, first_margin(), conditions_.loss);
  return std::min<std::int64_t>(usual, std::llround(need * conditions_.first_pass.value_or(usual)));
}

void Plan::raise(Rank rank, Claim fresh) {
  if (fresh.left() <= 0) return;
  fresh.sent.resize(fresh.needs.size());
  Queue& queue = queues_[rank];
  const auto old = std::ranges::find(queue, fresh.entry, &Claim::entry);
  if (old == queue.end()) {
    ++fresh.entry->second.claims, ++claims_;
    return queue.push_back(std::move(fresh));
  }
  const auto survival = static_cast<float>(1 - conditions_.loss.share);
  for (std::size_t group = 0; group < fresh.needs.size(); ++group)
    fresh.needs[group] = std::max(fresh.needs[group], old->needs[group] - survival * old->sent[group]);
  fresh.until = std::max(fresh.until, old->until);
  fresh.ahead = std::move(old->ahead);
  *old = std::move(fresh);
}

// Claims first passes, a little ahead of their turn.
void Plan::admit(Time now) {
  for (std::uint32_t at = wanted_.find(true); at < wanted_.size(); at = wanted_.find(true, (at / 64 + 1) * 64)) {
    const std::uint32_t word = at / 64;
    for (auto bits = wanted_.word(word) & supply_.held().word(word); bits != 0; bits &= bits - 1) {
      if (queues_.contains(kFirst) && has_enough(queues_[kFirst])) return;
      const std::uint32_t segment = word * 64 + std::countr_zero(bits);
      const std::vector<float> early = supply_.take_sent(segment);
      if (!passed_.test(segment)) {
        Entry* entry = job_for({segment});
        if (entry == nullptr) return;
        const std::int64_t sent = std::ssize(entry->second.log) + std::lround(std::reduce(early.begin(), early.end()));
        claim(now, *entry, kFirst, needs_of(*entry->second.layout), entry->second.sent - sent, conditions_.loss, early);
        if (sent == 0 && conditions_.packets_per_second >= kSparseFromPackets) entry->second.opening.emplace();
      }
      wanted_.set(segment, false);
    }
  }
}

template <class Test>
void Plan::drop_claims(Test is_over) {
  for (auto& [rank, queue] : queues_) {
    claims_ -= std::erase_if(queue, [&, its_rank = rank](const Claim& claim) {
      return is_over(its_rank, claim) && (--claim.entry->second.claims, true);
    });
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
}

void Plan::review(Time now, Counter counter, const Conditions& conditions) {
  conditions_ = conditions;
  spacing_ = from_seconds(spread() / conditions.packets_per_second);
  // A first pass may last for long, and goes by what is known at its end.
  if (const auto first = queues_.find(kFirst); first != queues_.end()) {
    for (Claim& claim : first->second) {
      const Job& job = claim.entry->second;
      claim.until = job.first_from + first_packets(job.first_need);
    }
  }
  drop_claims([&](Rank rank, const Claim& claim) {
    const Job& job = claim.entry->second;
    if (claim.left() <= 0) return true;
    return rank == kSpare ? job.claims == 1 && now - job.needed_at > 3 * conditions.answer_time
                          : now > claim.lapses_at && now - job.needed_at > kMemory;
  });
  const double remembered = to_seconds(kMemory + conditions.answer_time) * conditions.packets_per_second;
  forgotten_ = std::max<double>(forgotten_, counter - remembered);
  for (auto& [blob, job] : jobs_) {
    job.log.erase(job.log.begin(), std::ranges::lower_bound(job.log, forgotten_));
    // Those went by unicast, and must not seem to be on their way until the next multicast.
    if (counter > 0) std::fill(std::ranges::lower_bound(job.log, counter), job.log.end(), counter - 1);
  }
  std::erase_if(jobs_, [](const Entry& entry) { return entry.second.claims == 0 && entry.second.log.empty(); });
  admit(now);
}

// ---- Turns ----

std::size_t Plan::width() const {
  const double packets = std::min(
      kInTurnBytesMax / rate::kPacketBytes,
      std::max(kInTurnSecondsMax * conditions_.packets_per_second, kInTurnShareMax * symbols_mean_ * wanted_.size()));
  return std::lround(std::max(kWidthMin, std::min(kWidthPerRun * conditions_.loss.run, packets / (symbols_mean_ + 1))));
}

// That of a two-state chain, which is looked at once in each round of turns.
double Plan::scatter(const rate::Loss& loss) const {
  const double alike = std::pow(std::max(0.0, 1 - 1 / (loss.run * (1 - loss.share))), width());
  return loss.share * (1 + alike) / (1 - alike);
}

// The cast then ends later by about half that many segments, and each wastes less by the root of it.
double Plan::spread() const {
  if (supply_.held().all() || width() <= kWidthMin) return 0;
  const double clumped = conditions_.loss.share * (conditions_.loss.clumping() - 1) / (symbols_mean_ + 1);
  return std::min<double>(width(), std::pow(kWasteOverLag * wanted_.size() * std::sqrt(clumped), 2.0 / 3));
}

std::uint32_t next_group(std::span<const float> needs, std::span<const float> sent, std::uint32_t last) {
  const auto after = [&](std::uint32_t group) { return group + 1 < needs.size() ? group + 1 : 0; };
  const std::uint32_t first = after(last);
  std::uint32_t best = first;
  for (std::uint32_t group = after(first); group != first; group = after(group)) {
    if (needs[group] * (sent[best] + 0.5F) > needs[best] * (sent[group] + 0.5F)) best = group;
  }
  return best;
}

std::uint32_t Plan::take_group(Claim& claim) const {
  if (claim.ahead.empty()) {
    const auto groups = static_cast<double>(claim.needs.size());
    const double rounds = std::floor(std::min(kBurstShare * static_cast<double>(claim.left()) / groups,
                                              kBurstPackets / std::max(conditions_.loss.run, 1.5)));
    const double for_each = rounds < 2 ? 0
                                       : (std::reduce(claim.sent.begin(), claim.sent.end()) + rounds * groups) /
                                             std::max(std::reduce(claim.needs.begin(), claim.needs.end()), 1.F);
    for (std::size_t group = claim.needs.size(); for_each > 0 && group-- > 0;) {
      const double count =
          std::clamp(std::floor(for_each * claim.needs[group] - claim.sent[group]), 0.0, kBurstPackets);
      claim.ahead.insert(claim.ahead.end(), std::lround(count), group);
    }
    std::uint32_t& last = claim.entry->second.group;
    if (claim.ahead.empty()) claim.ahead.push_back(last = next_group(claim.needs, claim.sent, last));
    for (const std::uint8_t group : claim.ahead) ++claim.sent[group];
  }
  const std::uint32_t group = claim.ahead.back();
  claim.ahead.pop_back();
  return group;
}

std::optional<code::Strip> Plan::take_strip(Job& job, std::uint32_t group) const {
  code::Strip strip = 0;
  const code::Opening::Losses losses{std::min(conditions_.loss.share, kLuckiestLoss), conditions_.loss.run};
  const bool sparse =
      job.opening && job.opening->choose(*job.layout, group, job.layout->owned(group), losses, {&strip, 1}) > 0;
  return sparse && strip < DataHeader::kStripsMax ? std::optional(strip) : std::nullopt;
}

std::optional<Plan::Choice> Plan::take_turn(Time now, Counter counter, Rank rank, Queue& queue) {
  const auto in_turn =
      rank == kRepair || rank == kSpare ? queue.size() : std::min(queue.size(), rank == kPage ? 8 * width() : width());
  if (in_turn < queue.size()) supply_.prepare(now, queue[in_turn].entry->first);
  const Duration spacing = rank != kPage && in_turn == queue.size() ? spacing_ : 0s;
  for (std::size_t tries = 0; tries <= in_turn; ++tries) {
    // Now and then a turn is left out, or a full queue that drops every second packet would starve half of them.
    const std::size_t turn = turns_[rank]++;
    Claim& claim = queue[(turn + turn / (8 * in_turn)) % in_turn];
    Entry& entry = *claim.entry;
    auto& [blob, job] = entry;
    const Supply::State state = claim.left() > 0 ? supply_.prepare(now, blob) : Supply::State::failed;
    if (state == Supply::State::failed) claim.until = 0, any_met_ = true;
    if (state != Supply::State::ready || !job.spacer.takes(now, spacing)) continue;
    const std::uint32_t group = take_group(claim);
    ++job.sent;
    job.log.push_back(counter);
    if (rank != kSpare) job.needed_at = now;
    any_met_ = any_met_ || claim.left() <= 0;
    return Choice{blob, *job.layout, group, rank == kFirst ? take_strip(job, group) : std::nullopt};
  }
  return std::nullopt;
}

std::optional<Plan::Choice> Plan::next(Time now, Counter counter) {
  if (std::exchange(any_met_, false) || queues_.empty()) {
    drop_claims([](Rank /*rank*/, const Claim& claim) { return claim.left() <= 0; });
    admit(now);
  }
  for (auto at = queues_.begin(); at != queues_.end(); ++at) {
    // Repairs take their turns among the segments after them, so as to be spread as thinly.
    if (const auto after = std::next(at); at->first == kRepair && after != queues_.end() && after->first != kSpare) {
      repair_credit_ += 1 / (1 + 1.0 * std::min(width(), after->second.size()) / at->second.size());
      if (repair_credit_ < 1) {
        if (auto choice = take_turn(now, counter, after->first, after->second)) return choice;
      }
      repair_credit_ = std::max(0.0, repair_credit_ - 1);
    }
    if (auto choice = take_turn(now, counter, at->first, at->second)) return choice;
  }
  return std::nullopt;
}

// ---- What members are told ----

bool Plan::lasts(const Queue& queue) const {
  double packets = 0;
  for (const Claim& claim : queue) packets += static_cast<double>(claim.left());
  return packets > to_seconds(kWorkInHand + 2 * conditions_.answer_time) * conditions_.packets_per_second;
}

double Plan::symbols_waiting() const {
  double segments = 0;
  for (std::uint32_t at = wanted_.find(true); at < wanted_.size(); at = wanted_.find(true, (at / 64 + 1) * 64))
    segments += std::popcount(wanted_.word(at / 64) & supply_.held().word(at / 64) & ~passed_.word(at / 64));
  double symbols = segments * symbols_mean_;
  if (!queues_.contains(kFirst)) return symbols;
  for (const Claim& claim : queues_.at(kFirst)) {
    const Job& job = claim.entry->second;
    symbols += job.first_need * std::max(0.0, 1.0 * claim.left()) / std::max(1.0, 1.0 * claim.until - job.first_from);
  }
  return symbols;
}

bool Plan::is_hungry() const {
  const std::size_t spares = queues_.contains(kSpare) ? queues_.at(kSpare).size() : 0;
  return claims_ - spares < width();
}

bool Plan::running_out() const {
  return std::ranges::none_of(queues_, [&](const auto& one) { return one.first != kSpare && lasts(one.second); });
}

void Plan::instruct(Tick& tick) const {
  const auto stocked = std::ranges::find_if(
      queues_, [&](const auto& one) { return one.first >= kFirst && one.first != kSpare && has_enough(one.second); });
  tick.asks_below =
      stocked == queues_.end() || conditions_.first_pass ? Tick::kAsksAll : std::max(0, stocked->first - kWaiting);
  tick.width = width() + (queues_.contains(kRepair) ? queues_.at(kRepair).size() : 0);
  const double by_chance = jobs_made_ == 0 ? 0 : std::sqrt(scatter(conditions_.loss) / symbols_mean_);
  tick.prompt_share = std::clamp(kPromptDeviations * by_chance, kPromptShareMin, kPromptShareMax);
}

}  // namespace kestrel::cast
