// A stick is safe to trust and to lose, and one bad export on it stops only itself.
#include "store/records/state_folder.hpp"
#include "store/sticks/parcel.hpp"
#include "store/sticks/sealed_seeds.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::sticks {
namespace {

using testing::Field;
using testing::HasSubstr;
using testing::IsEmpty;

auto Says(const std::string& text) { return Field(&Error::message, HasSubstr(text)); }

class SealedStick : public Office {
 protected:
  SealedStick() : first(*must(publish::publish(disk, request())).signed_head) {}
  bundle::Index index() { return must(records::read_index(disk, "/office", first)); }
  bool shows(const std::string& path, ByteView clear) {
    const Bytes stored = *disk.get(path);
    return !std::ranges::search(stored, clear).empty();
  }
  void publish_second() {
    disk.edit("/in/stock.csv", 100'000, noise(50, 3));
    must(publish::publish(disk, request()));
  }
  static std::vector<std::string> carried(const Outcome& outcome) {
    std::vector<std::string> names;
    names.reserve(outcome.carried.size());
    for (const Carried& one : outcome.carried) names.push_back(fmt::format("{} {}", one.head->name, one.head->number));
    return names;
  }

  const bundle::SignedHead first;
  const std::string data = "/stick/kit-v1.kestrel/data0000";
};

TEST_F(SealedStick, ShowsNeitherContentNorNamesNorTheHeadAndOpensOnlyWithTheSecret) {
  must(to_stick());
  const Bytes content = *disk.get("/in/stock.csv");
  for (const std::string& path : disk.files("/stick")) {
    for (const ByteView clear : {ByteView(content).first(16), as_bytes("stock.csv"), ByteView(first->root.hash)}) {
      EXPECT_FALSE(shows(path, clear)) << path;
    }
  }
  EXPECT_THAT(all_of(import_bundles(disk, {"/stick", "/laptop", "/out", {publisher, {5}}})),
              FailsWith("another fleet"));
  must(disk.rename("/stick/kit-v1.kestrel", "/stick/a.kestrel"));
  EXPECT_TRUE(from_stick());
}

TEST_F(SealedStick, EachExportHasItsOwnKeyWhichMendingKeeps) {
  must(to_stick());
  const Bytes sealed = *disk.get(data);
  must(export_all("/other"));
  EXPECT_NE(disk.get("/other/kit-v1.kestrel/data0000"), sealed);
  disk.flip(data, 5);
  must(to_stick());
  EXPECT_EQ(disk.get(data), sealed);
}

TEST_F(SealedStick, DamageCostsOnlyTheSegmentThatItTouches) {
  must(to_stick());
  const bundle::Segment second = index().segments.at(1);
  disk.flip(data, second.end() + 31);  // the last byte of its tag
  EXPECT_THAT(from_stick(), FailsWith("data0000"));
  EXPECT_EQ(must(records::read_bundles(disk, "/laptop")).at(0).newest.decoded_bytes,
            first->total_bytes - second.plain.bytes);
}

TEST_F(SealedStick, ADamagedLabelIsNeverTakenForAnotherFleetsOrForSound) {
  const Bytes label = Label{first, crypto::Secret{1}}.encode(fleet().secret);
  EXPECT_EQ(must(Label::parse(label, fleet())).head.id(), first.id());
  for (std::size_t at = 5; at < label.size(); ++at) {
    Bytes damaged = label;
    damaged[at] ^= 1;
    EXPECT_THAT(Label::parse(damaged, fleet()), FailsWith("damaged")) << at;
  }
}

TEST_F(SealedStick, AStickThatWritesTheLastBundleOverTheFirstIsFoundOut) {
  must(publish::publish(disk, request("/in/maps", "maps")));
  ExportRequest both{.state = "/office", .fleet = fleet(), .to = "/stick"};
  both.writing = [&](std::uint64_t, std::uint64_t) {
    if (disk.stat("/stick/maps-v1.kestrel")) disk.flip(data, 10);
  };
  const Outcome outcome = must(export_bundles(disk, both));
  EXPECT_THAT(carried(outcome), ElementsAre("maps 1"));
  EXPECT_THAT(outcome.failed, ElementsAre(Says("does not keep what is written")));
  EXPECT_FALSE(disk.stat("/stick/kit-v1.kestrel/head"));
}

TEST_F(SealedStick, ABundleThatCannotBeExportedStopsOnlyItself) {
  must(publish::publish(disk, request("/in/bin", "tools")));
  disk.flip("/in/stock.csv", 5);
  const Outcome outcome = must(export_all());
  EXPECT_THAT(carried(outcome), ElementsAre("tools 1"));
  EXPECT_THAT(outcome.failed, ElementsAre(Says("stock.csv")));
}

TEST_F(SealedStick, EachBadExportIsNamedAndTheRestAreInstalled) {
  must(to_stick());
  publish_second();
  for (const char* name : {"a-cut", "b-label", "c-index", "d-data", "z-sound"})
    must(publish::publish(disk, request("/in/maps", name)));
  must(to_stick());
  must(disk.remove("/stick/a-cut-v1.kestrel/head"));
  disk.flip("/stick/b-label-v1.kestrel/head", 20);
  disk.flip("/stick/c-index-v1.kestrel/index", 20);
  must(disk.remove("/stick/d-data-v1.kestrel/data0000"));
  const Outcome outcome = must(import_all());
  EXPECT_THAT(carried(outcome), ElementsAre("kit 2", "z-sound 1"));
  EXPECT_THAT(outcome.failed, ElementsAre(Says("a-cut-v1"), Says("b-label-v1"), Says("c-index-v1"), Says("d-data-v1"),
                                          Says("knows of d-data v1")));
  EXPECT_THAT(outcome.outdated, ElementsAre(Says("kit-v1")));
}

TEST_F(SealedStick, AnOlderExportIsInstalledIfTheNewerIsDamaged) {
  must(to_stick());
  disk.put("/in/news", noise(300'000, 4));
  must(publish::publish(disk, request()));
  must(to_stick());
  const sim::DiskImage sound = disk.snapshot();
  for (const char* path : {"/stick/kit-v2.kestrel/index", "/stick/kit-v2.kestrel/data0000"}) {
    disk.restore(sound);
    disk.flip(path, 20);
    const Outcome outcome = must(import_all());
    EXPECT_THAT(carried(outcome), ElementsAre("kit 1")) << path;
    EXPECT_THAT(outcome.failed, ElementsAre(Says(path), Says("knows of kit v2")));
    EXPECT_THAT(lines(verify::compare(disk, top_of(disk, "/out/kit"), index())), IsEmpty());
    must(to_stick());
    EXPECT_THAT(carried(must(import_all())), ElementsAre("kit 2"));
  }
}

TEST_F(SealedStick, TwoDamagedCopiesOfOneVersionMakeAWholeOne) {
  must(to_stick());
  must(disk.rename("/stick/kit-v1.kestrel", "/stick/copy.kestrel"));
  must(to_stick());
  disk.flip("/stick/copy.kestrel/data0000", 10);
  disk.flip(data, first->total_bytes);
  EXPECT_THAT(carried(must(import_all())), ElementsAre("kit 1"));
}

TEST_F(SealedStick, AsASeedItGivesItsPlainBytes) {
  must(to_stick());
  store::Config config{.seed_from = {"/in/maps", "/stick/kit-v1.kestrel"}};
  unseal_seeds(disk, fleet(), config);
  ASSERT_EQ(config.sealed_seeds.size(), 1);
  Bytes north(500'000);
  config.sealed_seeds[0].copy.read(index().tree.entries()[*index().tree.find("maps/north")].offset, north);
  EXPECT_EQ(north, disk.get("/in/maps/north"));
}

TEST_F(SealedStick, CarriesAWithdrawal) {
  must(to_stick());
  must(from_stick());
  must(publish::withdraw(disk, request()));
  must(to_stick());
  EXPECT_THAT(carried(must(import_all())), ElementsAre("kit 2"));
  EXPECT_THAT(disk.files("/out/kit"), IsEmpty());
}

}  // namespace
}  // namespace kestrel::sticks
