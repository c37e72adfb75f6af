// The jobs of one lane, by priority and then in the order in which they fall due. Several threads may step it at once,
// and no job is ever stepped by two, so a job that blocks in the kernel holds up only itself. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "core/base/time.hpp"

namespace kestrel {

class Schedule {
 public:
  using JobId = std::size_t;
  // A job that has been due for this long goes ahead of any priority, so that none is starved.
  static constexpr Duration kYieldMax = 1s;
  struct Job {
    // Does one short piece of work, and returns when to come back.
    std::function<Time(Time now)> step;
    // Told true once a step has made no progress for the lane's patience, and false when it has again. Must not call
    // the Schedule.
    std::function<void(bool hung)> on_hang = [](bool) {};
  };

  // `wake_lane` is called whenever a job is woken.
  Schedule(Duration patience, std::function<void()> wake_lane)
      : patience_(patience), wake_lane_(std::move(wake_lane)) {}

  // It rests until it is woken. Until it is given a priority, it has the highest.
  JobId add(Job job);
  void set_priority(JobId job, std::uint32_t priority);
  // The job is stepped again soon, even if it is being stepped right now.
  void wake(JobId job);
  void wake_all();

  // Steps one job, if any is due, and returns when the next one is due.
  Time step(Time now);
  // From within a step, after a call that might have hung. A long step on a slow machine is then no hang.
  static void note_progress();
  // From within a step: whether another job was due when that began, or has been woken since.
  [[nodiscard]] static bool has_others_due();
  // Tells the jobs that have hung since the last call, and returns when to look again.
  Time find_hung(Time now);
  // Whether no job has work to do or to finish, but for steps that began before `given_up_before`.
  [[nodiscard]] bool idle(Time given_up_before) const;

 private:
  using Queue = std::multimap<Time, JobId>;
  struct Entry {
    explicit Entry(Job its) : job(std::move(its)) {}
    Job job;
    std::uint32_t priority = UINT32_MAX;
    std::optional<Queue::iterator> place;  // in the queue of its priority
    bool woken = false, hung = false;      // during a step
    std::atomic<bool> moved = false;
    Time moved_at = kLongAgo;  // as far as find_hung has seen
  };

  void make_due(JobId job, Time at);
  // Returns when it was due, or kNever.
  Time dequeue(Entry& entry);
  [[nodiscard]] std::optional<JobId> choose(Time now) const;
  [[nodiscard]] Time next_due() const;

  const Duration patience_;
  const std::function<void()> wake_lane_;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
  std::map<std::uint32_t, Queue, std::greater<>> due_;  // by priority. None is empty
  std::map<JobId, Time> running_;                       // since when
  Time now_ = kLongAgo;
};

}  // namespace kestrel
