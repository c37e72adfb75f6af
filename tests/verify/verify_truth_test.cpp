// `verify` passes nothing that is wrong, and blames nothing that is sound.
#include "store/records/paths.hpp"
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::verify {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

class VerifyTruth : public Office {
 protected:
  void deliver(const std::string& name = "kit") {
    must(publish::publish(disk, request("/in", name)));
    must(to_stick());
    must(from_stick());
  }
};

TEST_F(VerifyTruth, ReadsTheMediumAndNamesASectorThatCannotBeRead) {
  deliver();
  disk.flip_medium("/out/kit/bin/setup", 3);
  disk.spoil("/out/kit/maps/north", 100'000);
  const Verdict found = verdict("/laptop");
  EXPECT_THAT(lines(found.differences), ElementsAre("differs /out/kit/bin/setup", "differs /out/kit/maps/north"));
  EXPECT_THAT(found.differences.at(1).detail, HasSubstr("cannot read"));
}

TEST_F(VerifyTruth, ALogWithContentIsAChangeToItsDatabase) {
  deliver();
  disk.put("/out/kit/stock.csv-wal", {});
  EXPECT_THAT(lines(verdict("/laptop").differences), ElementsAre("extra /out/kit/stock.csv-wal"));
  EXPECT_TRUE(verdict("/laptop").ok());
  disk.put("/out/kit/stock.csv-wal", as_bytes("500"));
  EXPECT_FALSE(verdict("/laptop").ok());
  disk.put("/out/kit/maps/north-journal", as_bytes("undo"));
  EXPECT_THAT(lines(verdict("/laptop").differences),
              ElementsAre("differs /out/kit/maps/north", "extra /out/kit/maps/north-journal",
                          "differs /out/kit/stock.csv", "extra /out/kit/stock.csv-wal"));
}

TEST_F(VerifyTruth, StartsAgainWhenAnUpdateComesInBetween) {
  deliver();
  disk.put("/in/stock.csv", bundle::records(400'000, 3));
  bool updated = false;
  const auto update_first = [&](std::size_t count, const std::function<void(std::size_t)>& task) {
    if (!std::exchange(updated, true)) deliver();
    for (std::size_t i = 0; i < count; ++i) task(i);
  };
  const Verdict found =
      must(verify(disk, {.state = "/laptop", .publisher = publisher, .parallel = update_first})).at(0);
  EXPECT_THAT(lines(found.differences), IsEmpty());
  EXPECT_TRUE(found.ok());
  EXPECT_EQ(found.head->number, 2);
}

TEST_F(VerifyTruth, NamesABundleWhoseRecordsAreDamagedAndStillChecksTheOthers) {
  deliver();
  deliver("triage");
  const bundle::SignedHead triage = must(records::read_bundles(disk, "/laptop")).at(1).newest.head;
  disk.put(records::paths::ledger(records::paths::version("/laptop", triage.id())), Bytes(3000));
  const std::vector<Verdict> found = must(verify(disk, {.state = "/laptop", .publisher = publisher}));
  ASSERT_EQ(found.size(), 2);
  EXPECT_TRUE(found[0].ok());
  EXPECT_EQ(found[1].head->name, "triage");
  EXPECT_THAT(found[1].problem, HasSubstr("records are damaged"));
  EXPECT_EQ(must(verify(disk, {.state = "/laptop", .publisher = publisher, .name = "kit"})).size(), 1);
}

}  // namespace
}  // namespace kestrel::verify
