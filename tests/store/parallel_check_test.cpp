// The check of a whole copy reads several runs of segments at once, in any order.
#include "store/inspect/read_back.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

const Release& long_file() {
  static const Release release = Release::make({{"", noise(7'000'000, 1)}});
  return release;
}

class ParallelCheck : public testing::TestWithParam<std::size_t> {
 protected:
  // The second read has two runs, of which the parameter says the first. `between` comes between them.
  void seed(const std::function<void()>& between) {
    long_file().put(peer.disk, "/seed");
    peer.config.seed_from = {"/seed"};
    peer.config.parallel = [this, between](std::size_t count, const std::function<void(std::size_t)>& task) {
      for (std::size_t at = 0; at < count; ++at) {
        task((at + GetParam()) % count);
        if (count > 1 && wide_reads++ == 0) between();
      }
    };
    peer.puts_left = 0;
    must(peer.start());
    peer.offer(long_file());
  }

  Peer peer;
  int wide_reads = 0;
};

TEST_P(ParallelCheck, ReadsEachByteOnce) {
  seed([] {});
  ASSERT_TRUE(peer.complete(long_file()));
  EXPECT_GT(wide_reads, 0);
  EXPECT_LT(peer.counts_at_completion.bytes_read_back, long_file().bytes() * 11 / 10);
}

TEST_P(ParallelCheck, FindsAnEditOfARunThatHasJustPassed) {
  const bundle::Index& index = long_file().index;
  std::uint32_t edited = 0;
  for (std::size_t run = 0; run <= GetParam(); ++run)
    edited = inspect::end_of_run(index, edited, index.segments.size());
  seed([&] { peer.disk.edit("/seed", index.segments[edited].offset, as_bytes("oops"), /*forge_time=*/true); });
  EXPECT_FALSE(peer.complete(long_file(), 5s));
  EXPECT_GT(wide_reads, 0);
  EXPECT_FALSE(peer.holds(long_file(), edited));
}

INSTANTIATE_TEST_SUITE_P(Store, ParallelCheck, testing::Values(0, 1));

}  // namespace
}  // namespace kestrel::store
