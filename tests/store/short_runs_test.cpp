// What a start takes over from a peer that was told to stop, and how often an update reads the bundle.
#include "store/records/paths.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

// More than one read can cover.
const Release& atlas(std::uint64_t number = 1) {
  static std::map<std::uint64_t, Release> releases;
  if (!releases.contains(number)) {
    Files files{{"notes", noise(100 + number, number)}};
    for (std::uint64_t i = 0; i < 6; ++i) files[fmt::format("map{}", i)] = noise(700'001, 100 + i);
    releases.emplace(number, Release::make(files, number));
  }
  return releases.at(number);
}

class ShortRuns : public testing::Test {
 protected:
  void install(std::uint64_t number = 1) {
    peer.offer(atlas(number));
    if (number == 1) must(peer.start());
    ASSERT_TRUE(peer.complete(atlas(number)));
    peer.run(5s);  // which is before the patrol begins
  }
  [[nodiscard]] std::uint64_t read_bytes() const { return peer.disk.counts().bytes_read_back; }
  // Leaves the peer running, with about half of the bundle read.
  void begin_check() {
    const std::uint64_t before = read_bytes();
    must(peer.start());
    peer.interrupts = [&] { return read_bytes() - before > atlas().bytes() / 3; };
    peer.run(5s);
    peer.interrupts = {};
  }
  // In bundles.
  double read_to_complete() {
    const std::uint64_t before = read_bytes();
    must(peer.start());
    EXPECT_TRUE(peer.complete(atlas()));
    return static_cast<double>(read_bytes() - before) / static_cast<double>(atlas().bytes());
  }

  Peer peer;
};

TEST_F(ShortRuns, AnUnfinishedCheckIsResumedAndAFinishedOneIsNot) {
  install();
  begin_check();
  peer.shut_down();
  EXPECT_LT(read_to_complete(), 0.7);
  peer.shut_down();
  EXPECT_GE(read_to_complete(), 1);
}

TEST_F(ShortRuns, AKillBeginsTheCheckAgain) {
  install();
  begin_check();
  EXPECT_GE(read_to_complete(), 1);
}

TEST_F(ShortRuns, ABookmarkServesOneStart) {
  install();
  begin_check();
  peer.shut_down();
  begin_check();
  peer.disk.cut_power(0);
  EXPECT_GE(read_to_complete(), 1);
}

TEST_F(ShortRuns, AFileThatIsWrittenAfterItsReadingIsReadAgainThoughItsDateIsPutBack) {
  install();
  peer.shut_down();
  begin_check();
  peer.shut_down();
  peer.disk.edit("/out/maps/map0", 5, as_bytes("edited"), true);
  begin_check();
  ASSERT_TRUE(peer.complete(atlas()));
  EXPECT_EQ(peer.lost, 1);
}

TEST_F(ShortRuns, NothingIsTakenOverWhereTimesAreCoarse) {
  peer.disk.options().clock_tick = 2s;
  install();
  peer.shut_down();
  begin_check();
  peer.shut_down();
  EXPECT_GE(read_to_complete(), 1);
}

using ReadingOnce = ShortRuns;

TEST_F(ReadingOnce, NeitherTheLinksOfAnUpdateNorItsPruningCostAReading) {
  install();
  for (std::uint64_t number = 2; number <= 3; ++number) {
    const std::uint64_t before = read_bytes();
    peer.puts_left = 0;
    peer.offer(atlas(number));
    peer.run(3s);  // so that the installed version is looked at meanwhile
    peer.puts_left = SIZE_MAX;
    install(number);
    EXPECT_LT(read_bytes() - before, 1.2 * atlas().bytes()) << number;
  }
}

// Such a reading would come first at each start, and leave no record. Runs that are shorter would get nowhere.
TEST_F(ReadingOnce, NorDoCopiesThatAKilledPeerHadNotRecorded) {
  peer.disk.options().hard_links = peer.disk.options().reflinks = false;
  install();
  const std::string copy = records::paths::staged("/out", atlas(2).head) + "/map4";
  peer.offer(atlas(2));
  peer.interrupts = [&] {
    const disk::Stat found = peer.disk.outside().stat(copy).value_or(disk::Stat{});
    return found.size == 700'001 && inspect::is_stamped(found);
  };
  peer.run(5s);
  peer.interrupts = {};
  ASSERT_LT(peer.progress(atlas(2)).decoded_bytes, 2 * 700'001);  // so three of the five copies are not on record
  const std::uint64_t before = read_bytes();
  must(peer.start());
  ASSERT_TRUE(peer.complete(atlas(2)));
  EXPECT_LT(read_bytes() - before, 1.2 * atlas().bytes());
}

TEST_F(ReadingOnce, AWriteJustBeforeThePruningIsStillFound) {
  install();
  install(2);
  peer.between_steps = [&, edited = false]() mutable {
    if (peer.completions == 3 && !std::exchange(edited, true))
      peer.disk.edit("/out/maps/map2", 5, as_bytes("edited"), true);
  };
  install(3);
  EXPECT_EQ(peer.lost, 1);
}

}  // namespace
}  // namespace kestrel::store
