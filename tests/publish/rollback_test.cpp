#include "store/publish/rollback.hpp"

#include "store/records/past.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

using testing::IsEmpty;

class Rollback : public Office {
 protected:
  Rollback() {
    asked.snapshot = true;
    asked.build.geometry.symbol_bytes = 1152;  // as earlier releases published
    asked.build.hashing = crypto::Hashing::sha256;
    first = must(publish(disk, asked)).head;
    asked.build.hashing = crypto::Hashing::blake3;
    disk.put("/in/maps/north", bundle::inserted(noise(500'000, 1), 1000, noise(3000, 3)));
    must(disk.remove("/in/latest"));
  }

  [[nodiscard]] std::string kept_bytes() { return records::Past(disk, "/office", "kit").bytes_path(1); }

  PublishRequest asked = request();
  bundle::Head first;
};

TEST_F(Rollback, NeedsNoFolderAndGivesTheEarlierContentHash) {
  must(publish(disk, asked));
  must(disk::remove_tree(disk, "/in"));
  const RolledBack done = must(undo(asked));
  EXPECT_EQ(done.content_of, 1);
  EXPECT_EQ(done.published.head.number, 3);
  EXPECT_EQ(done.published.head.root, first.root);
  EXPECT_EQ(done.published.head.priority, 1);
  must(to_stick());
  must(from_stick());
  EXPECT_EQ(must(disk::read_file(disk, "/out/kit/latest", 1 << 20)), noise(500'000, 1));
}

TEST_F(Rollback, WithNoPeerItListsTheVersionsAndSignsOnlyOneThatIsNamed) {
  must(publish(disk, asked));
  const auto before = disk.files("/office");
  EXPECT_THAT(roll_back(disk, asked, std::nullopt), FailsWith("Stored here: v1 (content hash"));
  for (const std::uint64_t unknown : {0, 3})
    EXPECT_THAT(roll_back(disk, asked, unknown), FailsWith("does not have the files"));
  EXPECT_EQ(disk.files("/office"), before);
  EXPECT_EQ(must(roll_back(disk, asked, 1)).published.head.root, first.root);
}

TEST_F(Rollback, ToANamedVersionSignsOnceHoweverOftenItIsRepeated) {
  must(publish(disk, asked));
  EXPECT_TRUE(must(roll_back(disk, asked, 2)).published.unchanged);
  for (const bool is_repeat : {false, true, true}) {
    const RolledBack done = must(roll_back(disk, asked, 1));
    EXPECT_EQ(done.published.head.number, 3);
    EXPECT_EQ(done.published.unchanged, is_repeat);
  }
}

TEST_F(Rollback, KeepsOnlyTheSegmentsThatChanged) {
  must(publish(disk, asked));
  const Bytes kept = must(disk::read_file(disk, kept_bytes(), 1 << 20));
  EXPECT_LT(std::ranges::count_if(kept, std::identity{}), first.total_bytes / 3);
}

TEST_F(Rollback, ADryRunNamesTheChangesAndWritesNothing) {
  must(publish(disk, asked));
  const auto before = disk.files("/office");
  asked.dry_run = true;
  const Changes changes = must(undo(asked)).published.changes;
  EXPECT_THAT(changes.added, ElementsAre("latest"));
  EXPECT_THAT(changes.changed, ElementsAre("maps/north"));
  EXPECT_EQ(disk.files("/office"), before);
}

TEST_F(Rollback, PassesOverAVersionOfTheSameContentAndCanItselfBeUndone) {
  const bundle::Head second = must(publish(disk, asked)).head;
  asked.priority = 5;
  EXPECT_EQ(must(publish(disk, asked)).head.number, 3);
  must(disk::remove_tree(disk, "/in"));
  EXPECT_EQ(must(undo(asked)).published.head.root, first.root);
  EXPECT_EQ(must(undo(asked)).published.head.root, second.root);
}

TEST_F(Rollback, ItsFilesGoWithTheNextVersion) {
  must(publish(disk, asked));
  must(undo(asked));
  must(publish(disk, asked));
  EXPECT_THAT(disk.files("/office/publisher/kit.past"),
              ElementsAre(testing::EndsWith("/3/bytes"), testing::EndsWith("/3/replaced")));
}

TEST_F(Rollback, KeepsAPrivateVersionPrivate) {
  disk.put("/in/patients", noise(100, 4), 0600);
  must(publish(disk, asked));
  must(disk.remove("/in/patients"));
  EXPECT_FALSE(must(publish(disk, asked)).head.is_private);
  EXPECT_TRUE(must(undo(asked)).published.head.is_private);
}

TEST_F(Rollback, SignsNothingIfAByteIsLost) {
  EXPECT_THAT(undo(asked), FailsWith("no record of what kit had before v1"));
  must(publish(disk, asked));
  disk.flip(kept_bytes(), 5000);
  const auto before = disk.files("/office");
  EXPECT_THAT(undo(asked), FailsWith("no longer has all its bytes"));
  EXPECT_EQ(disk.files("/office"), before);
}

TEST_F(Rollback, NoPowerCutInEitherCommandLosesTheWayBack) {
  must(disk.sync_all("/"));
  const sim::DiskImage start = disk.snapshot();
  for (std::uint64_t cut = 0;; cut += 3) {
    SCOPED_TRACE(cut);
    disk.restore(start);
    disk.cut_power_after(cut);
    if (publish(disk, asked)) std::ignore = undo(asked);
    if (disk.running()) break;
    disk.restart();
    if (verdict("/office").head->number == 2) must(undo(asked));
    const verify::Verdict last = verdict("/office");
    ASSERT_EQ(last.head->root, first.root);
    ASSERT_TRUE(last.head->number == 1 || last.differences.empty());
  }
}

TEST_F(Rollback, AWithdrawalLeavesNoCopy) {
  must(publish(disk, asked));
  must(undo(asked));
  must(withdraw(disk, asked));
  EXPECT_THAT(disk.files("/office/publisher/kit.past"), IsEmpty());
  EXPECT_THAT(undo(asked), FailsWith("a withdrawal leaves no copy"));
  must(publish(disk, asked));
  EXPECT_THAT(undo(asked), FailsWith("no record of what kit had before v5"));
  EXPECT_FALSE(roll_back(disk, asked, 1));
}

}  // namespace
}  // namespace kestrel::publish
