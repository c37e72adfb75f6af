// What a start may take over once the machine has been off, and which work still ends if every run is short.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

Release atlas(std::size_t count, bool is_bare) {
  Files files;
  for (std::size_t i = 0; i < count; ++i) files[fmt::format("map{}", i)] = noise(8'000'001 / count, 100 + i);
  return is_bare ? Release::make_bare(files) : Release::make(files);
}

class BrokenRuns : public testing::TestWithParam<std::size_t> {
 protected:
  explicit BrokenRuns(bool is_fat = false) : release(atlas(GetParam(), is_fat)) {
    if (is_fat) {
      peer.disk.options().lack_links();
      peer.disk.options().modes = false;
    }
    peer.offer(release);
    must(peer.start());
    EXPECT_TRUE(peer.complete(release));
    peer.run(5s);
    peer.shut_down();
  }
  void short_run() {
    const std::uint64_t before = peer.disk.counts().bytes_read_back;
    must(peer.start());
    peer.interrupts = [&] { return peer.disk.counts().bytes_read_back - before > release.bytes() / 3; };
    peer.run(5s);
    peer.interrupts = {};
    peer.shut_down();
  }

  const Release release, withdrawal = Release::withdrawal(2);
  Peer peer;
};

TEST_P(BrokenRuns, AWriteWhoseTimesAPowerCutLostIsFoundBeforeTheCopyCounts) {
  short_run();
  peer.disk.flip("/out/maps/map0", 5);
  peer.disk.cut_power(0);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
}

TEST_P(BrokenRuns, SoIsDecayInADayWithNoRun) {
  short_run();
  peer.disk.flip("/out/maps/map0", 5);
  peer.disk.advance_clock(25h);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
}

TEST_P(BrokenRuns, ACheckEndsInShortRunsWhileTheMachineStaysOn) {
  for (int run = 0; run < 6 && peer.completions == 1; ++run) short_run();
  EXPECT_EQ(peer.completions, 2);
}

TEST_P(BrokenRuns, ButIfItIsOffAfterEachItTakesOneLongRun) {
  for (int run = 0; run < 6; ++run) {
    peer.disk.cut_power(0);
    short_run();
  }
  EXPECT_EQ(peer.completions, 1);
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
}

TEST_P(BrokenRuns, DecayWhileItWasOffIsFoundHoweverShortTheRunsHaveBeen) {
  for (int run = 0; run < 2; ++run) short_run();
  peer.disk.flip("/out/maps/map0", 5);
  peer.disk.cut_power(0);
  must(peer.start());
  ASSERT_TRUE(peer.complete(release));
  EXPECT_EQ(list_tree(peer.disk, "/out/maps"), release.listing);
}

TEST_P(BrokenRuns, AWithdrawalEndsThoughTheMachineIsOffAfterEachShortRun) {
  peer.offer(withdrawal);
  for (int run = 0; run < 6; ++run) {
    must(peer.disk.outside().sync_all("/out"));  // as a shutdown does
    peer.disk.cut_power(0);
    short_run();
  }
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::IsEmpty());
}

TEST_P(BrokenRuns, AWithdrawalKeepsAFileThatIsEditedBetweenTwoOfThem) {
  const std::string path = fmt::format("{}/map{}", top_of(peer.disk, "/out/maps"), GetParam() / 2);
  peer.offer(withdrawal);
  short_run();
  peer.disk.edit(path, 5, as_bytes("edited"), true);
  for (int run = 0; run < 6; ++run) short_run();
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::ElementsAre(path));
}

TEST_P(BrokenRuns, AndOneWhoseTimesAPowerCutLost) {
  const std::string path = fmt::format("{}/map{}", top_of(peer.disk, "/out/maps"), GetParam() / 2);
  peer.offer(withdrawal);
  short_run();
  peer.disk.flip(path, 5);
  peer.disk.cut_power(0);
  must(peer.start());
  peer.run(5s);
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::ElementsAre(path));
}

TEST_P(BrokenRuns, HoweverOftenItHasBeenCutShort) {
  const std::string top = top_of(peer.disk, "/out/maps");
  peer.offer(withdrawal);
  for (int run = 0; run < 2; ++run) {
    short_run();
    must(peer.disk.outside().sync_all("/out"));
    peer.disk.cut_power(0);
  }
  std::vector<std::string> edited = peer.disk.files(top);
  std::erase_if(edited, [&](const std::string& path) { return !path.starts_with(top + '/'); });
  for (const std::string& path : edited) peer.disk.flip(path, 5);
  must(peer.start());
  peer.run(5s);
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::UnorderedElementsAreArray(edited));
}

TEST_P(BrokenRuns, AFileThatWasOutOfReachGetsItsNameBackIfItsEndHasBeenEdited) {
  const std::string path = fmt::format("{}/map{}", top_of(peer.disk, "/out/maps"), GetParam() - 1);
  peer.disk.edit(path, 8'000'000 / GetParam() - 10, as_bytes("edited"), true);
  peer.offer(withdrawal);
  for (int run = 0; run < 6; ++run) {
    must(peer.disk.outside().sync_all("/out"));
    peer.disk.cut_power(0);
    short_run();
  }
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::ElementsAre(path));
}

TEST_P(BrokenRuns, AndOneWhoseWriteWasUnderWayWhenItWasRead) {
  const std::string path = top_of(peer.disk, "/out/maps") + "/map0";
  auto writer = must(peer.disk.outside().open(path, disk::Access::write));
  peer.offer(withdrawal);
  const std::uint64_t before = peer.disk.counts().bytes_read_back;
  peer.between_steps = [&] {
    if (!writer || peer.disk.counts().bytes_read_back - before < 200'000) return;
    peer.disk.flip(path, 5);  // the end of a write moves no time
    writer.reset();
  };
  must(peer.start());
  peer.run(20s);
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::ElementsAre(path));
}

TEST_P(BrokenRuns, FilesThatStayDoNotUseUpEveryRunOfAWithdrawal) {
  const std::size_t edited = (GetParam() + 1) / 2;
  for (std::size_t i = 0; i < edited; ++i)
    peer.disk.edit(fmt::format("/out/maps/map{}", i), 880'000, as_bytes("edited"));
  peer.offer(withdrawal);
  for (int run = 0; run < 6; ++run) {
    short_run();
    peer.disk.cut_power(0);
  }
  EXPECT_LE(peer.disk.files("/out/_versions").size(), edited + 1);
  EXPECT_EQ(peer.kept().size(), edited);
}

INSTANTIATE_TEST_SUITE_P(Files, BrokenRuns, testing::Values(1, 9));

class BrokenRunsOnFat : public BrokenRuns {
 protected:
  BrokenRunsOnFat() : BrokenRuns(true) { peer.offer(withdrawal); }
  void short_runs(int count) {
    for (int run = 0; run < count; ++run) {
      must(peer.disk.outside().sync_all("/out"));
      peer.disk.cut_power(0);
      short_run();
    }
  }

  const std::string path = records::shown_top(peer.disk.outside(), "/out/maps") + "/map0";
};

TEST_P(BrokenRunsOnFat, AWithdrawalEndsThoughNoRunCanReadAWholeFile) {
  short_runs(9);
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::IsEmpty());
}

TEST_P(BrokenRunsOnFat, ItKeepsAnEditThatMovedNoTime) {
  short_runs(1);
  peer.disk.flip(path, 5);
  short_runs(9);
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::ElementsAre(path));
}

TEST_P(BrokenRunsOnFat, AndOneThatIsMadeToAFileOutOfReach) {
  short_runs(2);
  const std::vector<std::string> before = peer.disk.files("/out/_versions");
  const auto hidden = std::ranges::find_if(before, [](const std::string& it) { return it.ends_with("-map0"); });
  ASSERT_NE(hidden, before.end());
  peer.disk.edit(*hidden, 5, as_bytes("edited"));
  short_runs(9);
  EXPECT_THAT(peer.disk.files("/out/_versions"), testing::ElementsAre(path));
}

INSTANTIATE_TEST_SUITE_P(Files, BrokenRunsOnFat, testing::Values(1, 2));

}  // namespace
}  // namespace kestrel::store
