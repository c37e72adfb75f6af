#include "app/host/worker.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <set>

namespace kestrel::host {
namespace {

// The threads that ran ten tasks, none of which ends before all have been posted and so many have started.
std::size_t threads_used(std::size_t threads_max, std::ptrdiff_t at_once) {
  std::latch gate(at_once + 1);
  std::mutex mutex;
  std::set<std::thread::id> threads;
  const auto is_new = [&] {
    const std::scoped_lock lock(mutex);
    return threads.insert(std::this_thread::get_id()).second && std::ssize(threads) <= at_once;
  };
  {
    Worker worker(threads_max);
    for (int i = 0; i < 10; ++i) worker.post([&] { is_new() ? gate.arrive_and_wait() : gate.wait(); });
    gate.count_down();
  }
  return threads.size();
}

TEST(Worker, AddsThreadsUpToItsLimitWhileTasksWait) {
  EXPECT_EQ(threads_used(1, 1), 1);
  EXPECT_EQ(threads_used(3, 3), 3);
}

}  // namespace
}  // namespace kestrel::host
