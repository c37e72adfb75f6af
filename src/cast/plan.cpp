#include "cast/plan.hpp"

#include <numeric>

namespace kestrel::cast {
namespace {

// Blobs take turns, so that a burst of loss is spread over several. But a segment that is open for long has its packets
// written to the disk, and so the blobs in turn hold only this many seconds of work.
constexpr double kRingSeconds = 0.9;
constexpr std::size_t kRingMin = 2, kRingMax = 16, kUrgentMax = 64, kJobsMax = 4096;
// A first pass should leave this many members short. Fewer would waste packets, and more would cost reports.
constexpr double kShortMembers = 5, kLearningStep = 0.08, kLearntMax = 10;
constexpr double kPaddingDeviations = 2.5;
constexpr double kUrgentShareMax = 0.25, kUrgentPackets = 48;  // of a segment, or that many
constexpr double kNegligible = 0.3;                            // of a need that packets on their way should meet
constexpr Duration kMemory = 3s;
constexpr std::uint32_t kAskingBelow = 32;

}  // namespace

void Plan::on_report(Time now, MemberId member, bool lagging, const Report& report) {
  if (report.end < forgotten_) return;
  take_runs(report);
  for (const Need& need : report.needs) take_need(now, member, lagging, report.end, need);
  admitted_all_ = false;
}

void Plan::take_runs(const Report& report) {
  for (const auto& [first, count] : report.runs) {
    if (first + count > wanted_.size()) return;
    // The member could not yet know of what has been sent since.
    std::vector<std::uint32_t> sent_since;
    for (auto at = jobs_.lower_bound({first}); at != jobs_.end() && *at->first.segment < first + count; ++at) {
      const auto& [blob, job] = *at;
      const bool since = job.state == State::sending || (!job.log.empty() && job.log.back().counter >= report.end);
      if (since && !blob.page && !wanted_.test(*blob.segment)) sent_since.push_back(*blob.segment);
    }
    wanted_.set_range(first, first + count, true);
    for (const std::uint32_t segment : sent_since) wanted_.set(segment, false);
  }
}

Plan::Entry* Plan::job_for(Time now, const Blob& blob) {
  auto found = jobs_.find(blob);
  if (found == jobs_.end()) {
    auto layout = supply_.layout(blob);
    if (!layout) return nullptr;
    const std::vector<double> zeros(layout->groups());
    found = jobs_.emplace(blob, Job{.layout = std::move(layout), .needs = zeros, .sent = zeros}).first;
  }
  found->second.touched_at = now;
  return &*found;
}

std::vector<double> Plan::needs_of(const code::Layout& layout, const wire::GroupCounts& counts) {
  std::vector<double> needs(layout.groups());
  for (std::uint32_t group = 0; group < layout.groups(); ++group) {
    const std::uint32_t owned = layout.owned(group);
    needs[group] = counts.size() == needs.size() ? std::min<std::uint32_t>(counts[group], owned) : owned;
  }
  return needs;
}

// Thanks to the overlap, a packet of another group will probably do. If not, the member says so again.
double Plan::deduct(const Job& job, Counter end, std::vector<double>& needs) const {
  double total = std::reduce(needs.begin(), needs.end());
  for (auto sent = job.log.rbegin(); sent != job.log.rend() && sent->counter >= end; ++sent) {
    needs[sent->group] -= conditions_.survival;
    total -= conditions_.survival;
  }
  return total;
}

void Plan::raise(Job& job, const std::vector<double>& needs, double total) const {
  for (std::size_t group = 0; group < needs.size(); ++group) {
    const double before = job.needs[group] - conditions_.survival * std::exchange(job.sent[group], 0);
    job.needs[group] = std::max({0.0, needs[group], job.state == State::done ? 0 : before});
  }
  job.size = job.left = std::max(total, job.state == State::done ? 0 : job.left);
  job.padded = false;
}

void Plan::take_need(Time now, MemberId member, bool lagging, Counter end, const Need& need) {
  const auto& [segment, page] = need.blob;
  Entry* entry = jobs_.size() < kJobsMax ? job_for(now, need.blob) : nullptr;
  if (entry == nullptr) return;
  Job& job = entry->second;
  std::vector<double> needs = needs_of(*job.layout, need.counts);
  const bool small =
      std::reduce(needs.begin(), needs.end()) <= std::max(kUrgentPackets, kUrgentShareMax * job.layout->symbols());
  // Once the first passes are over, a need holds up nobody but those who are further behind.
  const bool urgent = !lagging && (small || (passed_.all() && !in_first_pass()));
  const double total = deduct(job, end, needs);
  const bool passed = !page && passed_.test(*segment);
  const Rank rank = page ? Rank::urgent : !passed ? Rank::first : urgent ? Rank::urgent : Rank::deferred;
  if (passed && rank == Rank::urgent) note_short(job, member);
  if (total < kNegligible) return;
  if (job.state == State::sending) {
    if (rank == Rank::urgent && job.rank == Rank::deferred) {  // who waited for it will say so again
      job.rank = rank;
      job.left = 0;
      std::ranges::fill(job.needs, 0);
    }
    if (rank == Rank::urgent && job.rank == Rank::urgent) raise(job, needs, total);
    return;
  }
  if (rank == Rank::urgent && ring_.size() >= kUrgentMax) return;
  if (job.state == State::waiting && rank < job.rank) job.state = State::done;  // who waits will say so again
  raise(job, needs, total);
  if (std::exchange(job.state, State::waiting) == State::waiting) return;
  job.rank = rank;
  if (rank == Rank::urgent) return begin(*entry);
  (rank == Rank::first ? first_ : deferred_).push_back(need.blob);
}

void Plan::note_short(Job& job, MemberId member) {
  if (job.short_members.size() >= 2 * kShortMembers || std::ranges::count(job.short_members, member) > 0) return;
  job.short_members.push_back(member);
  learnt_ = std::min(learnt_ + kLearningStep / kShortMembers, kLearntMax);
}

// Roughly the point of the normal distribution beyond which kShortMembers of the audience lie.
double Plan::usual_deviations() const {
  const double odds = std::max(1.0, static_cast<double>(conditions_.members) / kShortMembers);
  return std::max(0.0, std::sqrt(2 * std::log(odds)) - 0.75);
}

double Plan::margin(const Entry& entry) const {
  const auto& [blob, job] = entry;
  const double deviations =
      (job.rank == Rank::first ? std::max(0.0, usual_deviations() + learnt_) : 0) +
      (job.padded || blob.page || (job.rank == Rank::urgent && conditions_.ending) ? kPaddingDeviations : 0);
  return deviations * std::sqrt(job.size * (1 - conditions_.survival) + 0.25);
}

void Plan::begin(Entry& entry) {
  auto& [blob, job] = entry;
  if (!blob.page && job.rank != Rank::urgent) {
    const bool in_turn = job.rank == Rank::deferred || !passed_.test(*blob.segment);
    if (in_turn && wanted_.set(*blob.segment, false)) raise(job, needs_of(*job.layout, {}), job.layout->symbols());
    if (passed_.set(*blob.segment)) learnt_ = std::max(learnt_ - kLearningStep, -usual_deviations());
  }
  job.state = State::sending;
  ring_.push_back(&entry);
}

Plan::Entry* Plan::take_waiting(Rank rank) {
  std::deque<Blob>& queue = rank == Rank::first ? first_ : deferred_;
  for (; !queue.empty(); queue.pop_front()) {
    const auto found = jobs_.find(queue.front());
    if (found != jobs_.end() && found->second.state == State::waiting && found->second.rank == rank) return &*found;
  }
  return nullptr;
}

Plan::Entry* Plan::take_wanted(Time now, bool passed) {
  for (std::uint32_t at = wanted_.find(true); at < wanted_.size(); at = wanted_.find(true, (at / 64 + 1) * 64)) {
    const std::uint32_t word = at / 64;
    const std::uint64_t of_kind = passed ? passed_.word(word) : ~passed_.word(word);
    for (auto bits = wanted_.word(word) & supply_.held().word(word) & of_kind; bits != 0; bits &= bits - 1) {
      Entry* entry = job_for(now, {word * 64 + std::countr_zero(bits)});
      if (entry == nullptr || entry->second.state == State::sending) continue;
      entry->second.rank = passed ? Rank::deferred : Rank::first;
      return entry;
    }
  }
  return nullptr;
}

void Plan::admit(Time now) {
  const bool has_first = !first_.empty() || (!passed_.all() && !supply_.held().all());
  std::size_t count = 0;
  double work = 0;
  for (const Entry* entry : ring_) {
    // What is deferred gives way to a first pass, and so takes no room from one.
    if (entry->second.rank == Rank::first || (entry->second.rank == Rank::deferred && !has_first))
      ++count, work += entry->second.left;
  }
  const double work_max = kRingSeconds * conditions_.packets_per_second * conditions_.survival;
  for (; count < kRingMin || (count < kRingMax && work < work_max); ++count) {
    Entry* entry = take_waiting(Rank::first);
    if (entry == nullptr) entry = take_wanted(now, false);
    // What has waited must not stand in the way of a first pass, or of one that is about to begin.
    if (entry == nullptr && (in_first_pass() || ring_.size() >= (supply_.held().all() ? kRingMax : kRingMin))) return;
    if (entry == nullptr) entry = take_wanted(now, true);
    if (entry == nullptr) entry = take_waiting(Rank::deferred);
    if (entry == nullptr) return;
    begin(*entry);
    work += entry->second.left;
  }
}

// With nothing else to send, more packets cost nothing and may save a round trip.
void Plan::pad(Time now) {
  for (Entry& entry : jobs_) {
    Job& job = entry.second;
    const bool unconfirmed = !job.log.empty() && now - job.touched_at < 2 * conditions_.round_trip + 50ms;
    if (job.state != State::done || job.padded || !unconfirmed) continue;
    job.padded = true;
    job.state = State::sending;
    ring_.push_back(&entry);
  }
}

// Each group gets its share of the need, and equals take turns.
std::uint32_t Plan::next_group(const Job& job) {
  const std::uint32_t groups = job.layout->groups();
  std::uint32_t best = (job.group + 1) % groups;
  for (std::uint32_t step = 2; step <= groups; ++step) {
    const std::uint32_t group = (job.group + step) % groups;
    if (job.needs[group] * (job.sent[best] + 0.5) > job.needs[best] * (job.sent[group] + 0.5)) best = group;
  }
  return best;
}

std::optional<Plan::Choice> Plan::next(Time now, Counter counter) {
  if (!std::exchange(admitted_all_, true) || ring_.empty() || counter % 32 == 0) admit(now);
  if (ring_.empty() && conditions_.pads && supply_.held().all()) pad(now);
  const bool others_wait =
      std::ranges::any_of(ring_, [](const Entry* one) { return one->second.rank != Rank::deferred; });
  for (std::size_t turns = ring_.size(); turns > 0; --turns) {
    Entry& entry = *ring_.front();
    ring_.pop_front();
    auto& [blob, job] = entry;
    const Supply::State supply =
        others_wait && job.rank == Rank::deferred ? Supply::State::coming : supply_.prepare(now, blob);
    if (supply == Supply::State::ready) {
      job.group = next_group(job);
      ++job.sent[job.group];
      job.left -= conditions_.survival;
      job.log.push_back({counter, static_cast<std::uint8_t>(job.group)});
      job.touched_at = now;
    }
    if (supply == Supply::State::coming || (supply == Supply::State::ready && job.left > -margin(entry))) {
      ring_.push_back(&entry);
    } else {
      job.state = State::done;
      job.padded |= supply == Supply::State::failed || blob.page.has_value();
      admitted_all_ = false;
    }
    if (supply == Supply::State::ready) return Choice{blob, *job.layout, job.group};
  }
  return std::nullopt;
}

void Plan::trim(Time now) {
  std::erase_if(jobs_, [&](const Entry& entry) {
    const Job& job = entry.second;
    if (job.state != State::done || now - job.touched_at < kMemory + 2 * conditions_.round_trip) return false;
    if (!job.log.empty()) forgotten_ = std::max(forgotten_, job.log.back().counter + 1);
    return true;
  });
}

bool Plan::asking() const {
  return first_.size() + deferred_.size() + wanted_.count() < (passed_.all() || idle() ? 1 : kAskingBelow) &&
         (idle() || supply_.held().size() - passed_.count() > wanted_.count());
}

}  // namespace kestrel::cast
