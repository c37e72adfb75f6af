#include "app/host/worker.hpp"

#include <gtest/gtest.h>

#include <latch>
#include <set>

#include "tests/assemble/workbench.hpp"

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

// For the thread sanitizer: the loop goes on using full pieces while they are being solved.
TEST(Worker, SolvesSegmentsBesideTheLoop) {
  using assemble::testing::Workbench;
  constexpr std::uint32_t kSegments = 200;
  Worker pool(3);
  Workbench bench(kSegments, Workbench::kSegmentBytes, [&](auto task) { return pool.post(std::move(task)), true; });
  const assemble::Origin sender{{1}, {}, 1, false};
  for (std::uint32_t segment = 0; segment < kSegments; ++segment)
    bench.feed_counted_twice(segment, Workbench::kSymbols, sender);
  while (!bench.assembler.at(bench.slot).holds_all()) {
    bench.assembler.save(bench.now += 1s);
    for (std::uint32_t segment = 0; segment < kSegments; ++segment) bench.feed(segment, 1, sender);
    bench.assembler.collect(bench.now);
  }
  EXPECT_EQ(bench.assembler.failures(), 0);
  EXPECT_EQ(bench.submitted<store::PutSegment>().size(), kSegments);
}

}  // namespace
}  // namespace kestrel::host
