// What `status` says is true, on a full disk and beside damaged records too.
#include "store/records/report.hpp"
#include "store/records/passed.hpp"

#include "store/records/paths.hpp"
#include "store/records/stuck_list.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class Reports : public testing::Test {
 protected:
  records::Report report() { return must(records::read_report(peer.disk.outside(), "/state")); }
  records::VersionStatus newest() { return report().bundles.at(0).newest; }
  void install(const Release& release) {
    peer.offer(release);
    must(peer.start());
    ASSERT_TRUE(peer.complete(release));
    peer.run(1s);
  }
  void zero_records_of(const Release& release) {
    for (const std::string& path : peer.disk.files(paths::version("/state", release.head.id()))) {
      peer.disk.put(path, Bytes(peer.disk.get(path)->size()));
    }
  }

  Peer peer;
};

TEST_F(Reports, AFullDiskDoesNotHideANewerVersionEvenAcrossAPowerCut) {
  install(file_v1());
  peer.disk.options().capacity_bytes = 0;
  peer.offer(file_v2());
  peer.run(2s);
  for (int cuts = 0; cuts < 2; ++cuts) {
    EXPECT_EQ(newest().head->number, 2);
    EXPECT_FALSE(newest().complete);
    EXPECT_THAT(newest().problem, HasSubstr("space"));
    EXPECT_EQ(report().bundles.at(0).installed->head->number, 1);
    peer.disk.cut_power(0);
    must(peer.start());
    peer.run(2s);
  }
  peer.disk.options().capacity_bytes = 1 << 30;
  ASSERT_TRUE(peer.complete(file_v2()));
  EXPECT_TRUE(newest().complete);
  EXPECT_EQ(newest().problem, "");
  EXPECT_THAT(records::StuckList::read(peer.disk, "/state").entries, IsEmpty());
}

TEST_F(Reports, AFullDiskDoesNotHideABundleThatWiderPatternsAskFor) {
  const auto restart = [&](std::vector<std::string> only) {
    peer.stop();
    peer.config.only = std::move(only);
    must(peer.start());
    peer.run(2s);
  };
  peer.config.only = {"triage"};
  must(peer.start());
  peer.run(2s);
  peer.disk.options().capacity_bytes = 0;
  restart({"triage", "maps"});
  peer.send(file_v1(), Adopt{file_v1().head});
  peer.run(2s);
  ASSERT_EQ(records::Passed::read_saved(peer.disk, "/state", publisher()).only.size(), 1);
  ASSERT_EQ(report().bundles.size(), 1);
  EXPECT_FALSE(newest().complete);
  EXPECT_THAT(report().left_out, IsEmpty());

  restart({"triage"});
  EXPECT_THAT(report().bundles, IsEmpty());
  EXPECT_EQ(report().left_out.size(), 1);

  restart({"triage", "maps"});
  peer.disk.options().capacity_bytes = 1 << 30;
  peer.between_steps = [&] { EXPECT_EQ(report().bundles.size(), 1); };
  peer.offer(file_v1());
  EXPECT_TRUE(peer.complete(file_v1()));
}

TEST_F(Reports, ARestartDoesNotMakeACopyCompleteWhoseDiskHadFailed) {
  install(file_v1());
  peer.stop();
  records::StuckList(peer.disk, "/state", publisher()).set(file_v1().head, "the disk has failed");
  const std::size_t before = peer.completions;
  peer.between_steps = [&] { EXPECT_TRUE(!newest().complete || peer.completions > before); };
  must(peer.start());
  ASSERT_TRUE(peer.complete(file_v1()));
  EXPECT_TRUE(newest().complete);
}

TEST_F(Reports, NoProgressIsShownThatAPowerCutTakesBack) {
  for (std::uint64_t changes = 0; changes < 150; ++changes) {
    for (const bool fail : {false, true}) {
      Peer stopped(changes);
      stopped.offer(file_v1());
      must(stopped.start());
      fail ? stopped.disk.fail_after(changes, 1000, Error::Kind::no_space) : stopped.disk.kill_after(changes);
      stopped.run(4s);
      const auto shown = [&] {
        const records::Report found = must(records::read_report(stopped.disk.outside(), "/state"));
        return found.bundles.empty() ? 0 : found.bundles[0].newest.saved_bytes;
      };
      const std::uint64_t before = shown();
      stopped.disk.cut_power(0);
      ASSERT_GE(shown(), before) << changes << " changes, and a failure: " << fail;
    }
  }
}

TEST_F(Reports, DestroyedRecordsAreNamedUntilTheirVersionOrALaterOneIsBack) {
  install(file_v1());
  peer.stop();
  zero_records_of(file_v1());
  ASSERT_EQ(report().damaged.size(), 1);
  EXPECT_EQ(report().damaged[0].name, "maps");
  EXPECT_EQ(report().damaged[0].number, 1);
  peer.forget_history();
  install(file_v2());
  EXPECT_THAT(report().damaged, IsEmpty());
}

TEST_F(Reports, TheLostLedgerOfANewerVersionDoesNotMakeTheOlderOneLookCurrent) {
  install(file_v1());
  peer.puts_left = 0;
  peer.offer(file_v2());
  peer.run(2s);
  peer.stop();
  must(peer.disk.remove(paths::ledger(paths::version("/state", file_v2().head.id()))));
  EXPECT_THAT(report().bundles, IsEmpty());
  EXPECT_EQ(report().damaged.at(0).number, 2);
}

TEST_F(Reports, RecordsThatHaveLostEvenTheirNameAreReported) {
  install(file_v1());
  peer.stop();
  zero_records_of(file_v1());
  must(peer.disk.remove(paths::label(paths::version("/state", file_v1().head.id()), *file_v1().head)));
  EXPECT_THAT(report().damaged.at(0).problem, HasSubstr(to_hex(file_v1().head.id())));
}

TEST_F(Reports, ThePeersWordCountsWhileItsVersionHasAFolderAndNoLedger) {
  install(file_v1());
  must(peer.disk.make_folder(paths::version("/state", file_v2().head.id())));
  const std::vector<records::PeerWord> words{{to_bytes(file_v2().head.bytes())}};
  const records::VersionStatus told =
      must(records::read_report(peer.disk.outside(), "/state", publisher(), words)).bundles.at(0).newest;
  EXPECT_EQ(told.head->number, 2);
  EXPECT_FALSE(told.complete);
}

TEST_F(Reports, ManyStuckVersionsLoseTheirReasonsBeforeTheirHeads) {
  records::StuckList::Content content{publisher()};
  content.entries.assign(100, {file_v1().head, std::string(1000, 'x')});
  EXPECT_EQ(records::StuckList::Content::parse(content.encode()).entries.size(), 100);
  content.entries.resize(1000, content.entries.front());
  EXPECT_LT(content.encode().size(), records::StuckList::kFileBytes / 2);
  EXPECT_GT(records::StuckList::Content::parse(content.encode()).entries.size(), 100);
}

TEST_F(Reports, APeerDoesNotStartUnderAnIdentityThatItCannotSave) {
  for (std::uint64_t changes = 0; changes < 30; ++changes) {
    Peer first;
    first.disk.options().inodes_max = changes;
    if (!first.start()) continue;
    const crypto::Secret identity = first.store().identity();
    first.disk.cut_power(0);
    first.disk.options().inodes_max = UINT64_MAX;
    first.config.fresh_identity = {8};
    must(first.start());
    EXPECT_EQ(first.store().identity(), identity) << changes;
  }
}

TEST(WithdrawnReport, KeepsTheBytesOfAPlacedVersionThatATrialForOthersHasWithdrawn) {
  Peer peer;
  must(peer.start());
  peer.disk.before_each_call([&](const std::string& /*path*/) {
    if (peer.disk.running() && !peer.disk.files("/out/_versions").empty()) peer.disk.kill();
  });
  peer.offer(file_v1());
  ASSERT_FALSE(peer.complete(file_v1()));
  peer.disk.before_each_call({});
  peer.stop();
  bundle::Head trial = *file_v2().head;
  trial.number = 3;
  trial.floor = 2;
  trial.audience = {"camper"};
  must(records::Passed{publisher(), "laptop", {}, {must(bundle::SignedHead::sign(trial, kKey))}}.save(peer.disk,
                                                                                                      "/state"));

  const records::VersionStatus shown =
      must(records::read_report(peer.disk, "/state", publisher())).bundles.at(0).newest;
  EXPECT_THAT(shown.problem, testing::HasSubstr("withdrawn"));
  EXPECT_EQ(shown.saved_bytes, file_v1().bytes());
}

}  // namespace
}  // namespace kestrel::store
