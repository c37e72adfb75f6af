// A stick can carry an update alone.
#include "tests/publish/office.hpp"

namespace kestrel::sticks {
namespace {

// With the office's patches, and without.
class UpdateOnStick : public Office, public testing::WithParamInterface<bool> {
 protected:
  UpdateOnStick() {
    disk.put("/in/video", noise(1'500'000, 4));
    publish_with_snapshot();
    must(export_all("/first"));
  }
  void edit_and_publish(std::uint64_t seed) {
    for (std::uint64_t at = seed; at < 490'000; at += 3000) disk.edit("/in/maps/north", at, noise(3, at));
    publish_with_snapshot();
    if (!GetParam()) must(disk::remove_tree(disk, "/office/patches"));
  }
  Result<std::vector<Carried>> export_since(std::uint64_t since = 0) {
    return all_of(
        export_bundles(disk, {.state = "/office", .fleet = fleet(), .to = "/stick", .update = true, .since = since}));
  }
  std::uint64_t bytes_in(const std::string& folder) {
    std::uint64_t bytes = 0;
    for (const std::string& path : disk.files(folder)) bytes += must(disk.stat(path)).size;
    return bytes;
  }
  bundle::Index published() { return must(bundle::build_version(disk, "/in")).index; }
  bool laptop_has(const bundle::Index& index) { return verify::compare(disk, top_of(disk, "/out/kit"), index).empty(); }
};
INSTANTIATE_TEST_SUITE_P(Patches, UpdateOnStick, testing::Bool());

TEST_P(UpdateOnStick, IsSmallAndLeavesItsPatchForTheSite) {
  must(from_stick("/first"));
  edit_and_publish(1);
  EXPECT_EQ(must(export_since()).at(0).since, 1);
  EXPECT_LT(bytes_in("/stick"), GetParam() ? 10'000 : 800'000);
  EXPECT_EQ(must(from_stick()).at(0).head->number, 2);
  EXPECT_TRUE(laptop_has(published()));
  EXPECT_TRUE(from_stick());
  EXPECT_EQ(disk.stat("/laptop/patches/kit").has_value(), GetParam());
}

TEST_P(UpdateOnStick, ServesEveryVersionSinceTheOneNamed) {
  must(from_stick("/first"));
  const sim::DiskImage at_first = disk.snapshot();
  for (const bool has_second : {false, true}) {
    disk.restore(at_first);
    edit_and_publish(1);
    if (has_second) must(export_all("/second")), must(from_stick("/second"));
    disk.put("/in/photo", noise(1'000'000, 9));
    edit_and_publish(50);
    must(export_since(1));
    EXPECT_LT(bytes_in("/stick"), GetParam() ? 1'300'000 : 2'000'000);
    EXPECT_EQ(must(from_stick()).at(0).head->number, 3);
    EXPECT_TRUE(laptop_has(published()));
  }
}

TEST_P(UpdateOnStick, BuildsOnAnEarlierUpdateOnTheSameStick) {
  must(from_stick("/first"));
  for (const std::uint64_t seed : {1, 50}) edit_and_publish(seed), must(export_since());
  EXPECT_EQ(must(from_stick()).at(0).head->number, 3);
  EXPECT_TRUE(laptop_has(published()));
}

TEST_P(UpdateOnStick, IsRefusedByAMachineWithoutItsBaseWhichStaysAsItWas) {
  must(from_stick("/first"));
  const bundle::Index first = published();
  edit_and_publish(1);
  edit_and_publish(50);
  must(export_since());
  EXPECT_THAT(from_stick(), FailsWith("only an update from version 2 of kit"));
  EXPECT_TRUE(laptop_has(first));
  EXPECT_EQ(verdict("/laptop").head.value().number, 1);
  EXPECT_EQ(verdict("/laptop").faults(), 0);
  EXPECT_THAT(verdict("/laptop").problem, testing::HasSubstr("version 3"));
}

TEST_P(UpdateOnStick, AFirstVersionIsWrittenWhole) {
  EXPECT_FALSE(must(export_since()).at(0).since);
  must(from_stick());
  EXPECT_TRUE(laptop_has(published()));
}

TEST_P(UpdateOnStick, AnyDamageToItOrToItsBaseInstallsNothing) {
  must(from_stick("/first"));
  const bundle::Index first = published();
  edit_and_publish(1);
  must(export_since());
  const sim::DiskImage sound = disk.snapshot();
  for (const std::string& path : disk.files("/stick")) {
    disk.restore(sound);
    disk.flip(path, 30);
    EXPECT_THAT(from_stick(), FailsWith("damaged")) << path;
    EXPECT_TRUE(laptop_has(first)) << path;
  }
  disk.restore(sound);
  disk.flip(top_of(disk, "/out/kit") + "/video", 700'000);
  EXPECT_THAT(from_stick(), FailsWith("this machine's copy is damaged"));
}

TEST_P(UpdateOnStick, GoesBesideAnEarlierExportWhereAWholeOneDoesNotFitAndServesAnyMachine) {
  must(to_stick());
  edit_and_publish(1);
  const std::uint64_t capacity = disk.options().capacity_bytes;
  disk.options().capacity_bytes -= must(disk.free_bytes("/")) - 1'500'000;
  EXPECT_EQ(must(to_stick()).at(0).path, "/stick/kit-v2.since-1.kestrel");
  disk.options().capacity_bytes = capacity;
  EXPECT_EQ(must(from_stick()).at(0).head->number, 2);
  EXPECT_TRUE(laptop_has(published()));
  EXPECT_EQ(must(disk.list("/out/_versions/kit")).size(), 1) << "the first version was never installed";
}

}  // namespace
}  // namespace kestrel::sticks
