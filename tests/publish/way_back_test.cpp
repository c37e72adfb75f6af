// Which version a rollback goes back to.
#include "bundle/pages.hpp"
#include "store/publish/rollback.hpp"
#include "store/records/past.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

class GoingBack : public Office {
 protected:
  GoingBack() { asked.snapshot = true; }

  Published publish_edition(std::uint64_t edition) {
    disk.put("/in/orders", noise(100, edition));
    return must(publish(disk, asked));
  }
  std::uint64_t go_back() { return must(undo(asked)).content_of; }

  // As the releases up to 0.2.0 wrote it.
  void give_record_first_format(const bundle::SignedHead& newest) {
    const records::Replaced replaced = records::Past(disk, "/office", "kit").before(newest, publisher).value();
    Bytes record = to_bytes(as_bytes("kestrel replaced 1\n"));
    Writer out(record);
    out.sized(replaced.head.bytes());
    out.raw(newest->root.hash);
    out.sized(as_bytes(replaced.top));
    out.raw(bundle::join_pages(replaced.pages));
    disk.put(fmt::format("/office/publisher/kit.past/{}/replaced", replaced.head->number), record);
  }

  PublishRequest asked = request();
};

TEST_F(GoingBack, PassesOverTheSameFilesHoweverTheyWerePackedOrCut) {
  publish_edition(1);
  const bundle::Head second = publish_edition(2).head;
  asked.priority = 1, asked.build.compress = false;
  EXPECT_NE(publish_edition(2).head.root, second.root);
  EXPECT_EQ(go_back(), 1);

  publish_edition(3);
  asked.priority = 2, asked.build.segment_groups = 9;
  EXPECT_EQ(publish_edition(3).head.number, 6);
  const Result<RolledBack> done = undo(asked);
  EXPECT_TRUE(!done || done->content_of == 4);
}

TEST_F(GoingBack, UndoesAChangeOfPrivacyAlone) {
  publish_edition(1);
  disk.put("/in/patients", noise(100, 4), 0600);
  publish_edition(1);
  must(disk.remove("/in/patients"));
  disk.put("/in/patients", noise(100, 4));
  EXPECT_FALSE(publish_edition(1).head.is_private);
  const RolledBack done = must(undo(asked));
  EXPECT_EQ(done.content_of, 2);
  EXPECT_TRUE(done.published.head.is_private);
}

TEST_F(GoingBack, TwiceDuringATrialBringsItBackForItsOwnMachines) {
  publish_edition(1);
  asked.audience = {"canary"};
  publish_edition(2);
  for (const std::uint64_t content_of : {1, 2, 1, 4}) {
    const RolledBack done = must(undo(asked));
    EXPECT_EQ(done.content_of, content_of);
    EXPECT_THAT(done.published.head.audience, ElementsAre("canary"));
  }
}

TEST_F(GoingBack, NeverGivesATrialToTheRest) {
  publish_edition(1);
  asked.audience = {"canary"};
  publish_edition(2);
  EXPECT_EQ(go_back(), 1);
  asked.audience.clear();
  publish_edition(1);
  EXPECT_THAT(undo(asked), FailsWith("no record"));
}

TEST_F(GoingBack, ARepeatFinishesARollbackThatFailedAtAnyPoint) {
  const bundle::Head good = publish_edition(1).head;
  publish_edition(2);
  must(disk.sync_all("/"));
  const sim::DiskImage start = disk.snapshot();
  for (std::uint64_t cut = 0;; cut += 2) {
    SCOPED_TRACE(cut);
    disk.restore(start);
    disk.cut_power_after(cut);
    if (undo(asked)) break;
    disk.restart();
    ASSERT_EQ(must(undo(asked)).published.head.root, good.root);
  }
}

TEST_F(GoingBack, SeveralTrialsComeBackOnlyByNumber) {
  publish_edition(1);
  std::vector<bundle::Head> trials;
  for (const char* machine : {"north", "south"}) {
    asked.audience = {machine};
    trials.push_back(publish_edition(2 + trials.size()).head);
  }
  go_back();
  EXPECT_THAT(undo(asked), FailsWith("a trial for north"));
  for (const bundle::Head& trial : trials) {
    asked.audience = trial.audience;
    const bundle::Head again = must(roll_back(disk, asked, trial.number)).published.head;
    EXPECT_EQ(again.root, trial.root);
    EXPECT_EQ(again.audience, trial.audience);
  }
}

TEST_F(GoingBack, ARollbackThatEndedATrialForAllIsNotUndoneToAnOlderVersion) {
  publish_edition(1);
  publish_edition(2);
  asked.audience = {"canary"};
  publish_edition(3);
  asked.audience.clear();
  must(roll_back(disk, asked, 2));
  EXPECT_THAT(undo(asked), FailsWith("no record"));
}

TEST_F(GoingBack, APublicationThatIsCutShortDuringATrialLeavesTheWayBack) {
  publish_edition(1);
  asked.audience = {"canary"};
  const bundle::SignedHead trial = publish_edition(2).signed_head.value();
  disk.put("/in/orders", noise(100, 3));
  must(disk.sync_all("/"));
  const sim::DiskImage start = disk.snapshot();
  for (std::uint64_t cut = 0;; cut += 3) {
    disk.restore(start);
    disk.cut_power_after(cut);
    if (publish(disk, asked)) break;
    disk.restart();
    ASSERT_TRUE(records::Past(disk, "/office", "kit").before(trial, publisher)) << cut;
  }
}

TEST_F(GoingBack, TakesARecordOfTheFirstFormatThatTheHistoryBearsOut) {
  publish_edition(1);
  publish_edition(2);
  asked.priority = 1;
  give_record_first_format(publish_edition(2).signed_head.value());
  EXPECT_EQ(go_back(), 1);
}

TEST_F(GoingBack, RefusesARecordOfTheSameFilesAsEarlierReleasesKeptIt) {
  const bundle::SignedHead packed = publish_edition(1).signed_head.value();
  const bundle::Index index = must(records::read_index(disk, "/office", packed));
  asked.priority = 1, asked.build.compress = false;
  const bundle::SignedHead plain = publish_edition(1).signed_head.value();
  must(records::Past(disk, "/office", "kit").note({packed, index.pages, {{.content = plain->root.hash}}}));
  EXPECT_THAT(undo(asked), FailsWith("no record"));
}

TEST_F(GoingBack, RefusesARecordThatIsOfAnEarlierVersionWithTheSameContent) {
  for (const bool first_format : {false, true}) {
    must(disk::remove_tree(disk, "/office"));
    publish_edition(1);
    const Published second = publish_edition(2);
    if (first_format) give_record_first_format(second.signed_head.value());
    must(disk.rename("/office/publisher/kit.past", "/backup"));
    const Published third = publish_edition(3);
    publish_edition(2);
    must(disk::remove_tree(disk, "/office/versions/" + to_hex(third.signed_head.value().id())));
    for (const char* lost : {"/office/publisher/kit.past", "/office/publications"}) must(disk::remove_tree(disk, lost));
    must(disk.rename("/backup", "/office/publisher/kit.past"));
    EXPECT_THAT(undo(asked), FailsWith("no record of what kit had before v4"));
  }
}

}  // namespace
}  // namespace kestrel::publish
