#include "core/base/schedule.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {
namespace {

constexpr Duration kLookForProgressEvery = 250ms;

// Of the job that this thread is stepping.
struct Stepping {
  const Schedule* schedule = nullptr;
  std::atomic<bool>* moved = nullptr;
};
thread_local Stepping stepping;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

void Schedule::note_progress() {
  if (stepping.moved != nullptr) stepping.moved->store(true, std::memory_order_relaxed);
}

bool Schedule::has_others_due() {
  if (stepping.schedule == nullptr) return false;
  const std::scoped_lock lock(stepping.schedule->mutex_);
  return stepping.schedule->next_due() <= stepping.schedule->now_;
}

Schedule::JobId Schedule::add(Job job) {
  const std::scoped_lock lock(mutex_);
  entries_.emplace_back(std::move(job));
  return entries_.size() - 1;
}

void Schedule::set_priority(JobId job, std::uint32_t priority) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = entries_[job];
  if (entry.priority == priority) return;
  const Time at = dequeue(entry);
  entry.priority = priority;
  if (at != kNever) make_due(job, at);
}

Time Schedule::dequeue(Entry& entry) {
  if (!entry.place) return kNever;
  const auto queue = due_.find(entry.priority);
  const Time at = queue->second.extract(*std::exchange(entry.place, std::nullopt)).key();
  if (queue->second.empty()) due_.erase(queue);
  return at;
}

std::optional<Schedule::JobId> Schedule::choose(Time now) const {
  const Time longest = next_due();
  const Time due_by = longest <= now - kYieldMax ? longest : now;
  for (const auto& [priority, queue] : due_) {
    if (queue.begin()->first <= due_by) return queue.begin()->second;
  }
  return std::nullopt;
}

Time Schedule::next_due() const {
  Time next = kNever;
  for (const auto& [priority, queue] : due_) next = std::min(next, queue.begin()->first);
  return next;
}

// Jobs that are due at the same time keep the order in which they came, so busy ones take turns.
void Schedule::make_due(JobId job, Time at) {
  Entry& entry = entries_[job];
  if (running_.contains(job)) {
    entry.woken = true;
  } else if (!entry.place || at < (*entry.place)->first) {
    dequeue(entry);
    entry.place = due_[entry.priority].emplace(at, job);
  }
}

void Schedule::wake(JobId job) {
  std::unique_lock lock(mutex_);
  make_due(job, now_);
  lock.unlock();
  wake_lane_();
}

void Schedule::wake_all() {
  std::unique_lock lock(mutex_);
  for (JobId job = 0; job < entries_.size(); ++job) make_due(job, now_);
  lock.unlock();
  wake_lane_();
}

Time Schedule::step(Time now) {
  std::unique_lock lock(mutex_);
  now = now_ = std::max(now_, now);
  if (const std::optional<JobId> chosen = choose(now)) {
    const JobId job = *chosen;
    Entry& entry = entries_[job];
    dequeue(entry);
    running_.emplace(job, now);
    entry.moved_at = now;
    lock.unlock();
    const Stepping outer = std::exchange(stepping, {this, &entry.moved});
    const Time next = entry.job.step(now);
    stepping = outer;
    lock.lock();
    running_.erase(job);
    if (std::exchange(entry.hung, false)) entry.job.on_hang(false);
    if (std::exchange(entry.woken, false)) make_due(job, now_);
    if (next != kNever) make_due(job, std::max(next, now_));
  }
  return std::max(now, next_due());
}

Time Schedule::find_hung(Time now) {
  const std::scoped_lock lock(mutex_);
  Time next = kNever;
  for (const auto& [job, since] : running_) {
    Entry& entry = entries_[job];
    if (entry.moved.exchange(false)) entry.moved_at = now;
    const bool hung = now >= entry.moved_at + patience_;
    if (std::exchange(entry.hung, hung) != hung) entry.job.on_hang(hung);
    next = std::min({next, now + kLookForProgressEvery, hung ? kNever : entry.moved_at + patience_});
  }
  return next;
}

bool Schedule::idle(Time given_up_before) const {
  const std::scoped_lock lock(mutex_);
  return due_.empty() && std::ranges::all_of(running_, [&](const auto& job) { return job.second < given_up_before; });
}

}  // namespace kestrel
