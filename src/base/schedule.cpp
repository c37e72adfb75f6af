#include "base/schedule.hpp"

#include <algorithm>
#include <utility>

namespace kestrel {

Schedule::JobId Schedule::add(Job job) {
  const std::scoped_lock lock(mutex_);
  entries_.push_back({std::move(job), due_.end()});
  return entries_.size() - 1;
}

// Jobs that are due at the same time keep the order in which they came, so busy ones take turns.
void Schedule::make_due(JobId job, Time at) {
  Entry& entry = entries_[job];
  if (running_.contains(job)) {
    entry.woken = true;
  } else if (entry.place == due_.end() || at < entry.place->first) {
    if (entry.place != due_.end()) due_.erase(entry.place);
    entry.place = due_.emplace(at, job);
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
  if (!due_.empty() && due_.begin()->first <= now) {
    const JobId job = due_.extract(due_.begin()).mapped();
    Entry& entry = entries_[job];
    entry.place = due_.end();
    running_.emplace(job, now);
    lock.unlock();
    const Time next = entry.job.step(now);
    lock.lock();
    running_.erase(job);
    if (std::exchange(entry.hung, false)) entry.job.on_hang(false);
    if (std::exchange(entry.woken, false)) make_due(job, now_);
    if (next != kNever) make_due(job, std::max(next, now_));
  }
  return due_.empty() ? kNever : std::max(now, due_.begin()->first);
}

Time Schedule::find_hung(Time now) {
  const std::scoped_lock lock(mutex_);
  Time next = kNever;
  for (const auto& [job, since] : running_) {
    if (now < since + patience_) {
      next = std::min(next, since + patience_);
    } else if (!std::exchange(entries_[job].hung, true)) {
      entries_[job].job.on_hang(true);
    }
  }
  return next;
}

bool Schedule::idle(Time given_up_before) const {
  const std::scoped_lock lock(mutex_);
  return due_.empty() && std::ranges::all_of(running_, [&](const auto& job) { return job.second < given_up_before; });
}

}  // namespace kestrel
