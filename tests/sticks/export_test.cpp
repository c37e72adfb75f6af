// An export carries the newest version or says that it has not, and never ruins a sound one.
#include "bundle/pages.hpp"
#include "store/records/paths.hpp"
#include "store/sticks/parcel.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::sticks {
namespace {

class Export : public Office {
 protected:
  Export() : first(*must(publish::publish(disk, request())).signed_head) {}

  void put_one_in_the_clear() {
    Bytes clear = to_bytes(as_bytes("KSEX\1")), stream;
    Writer(clear).raw(first.bytes());
    for (const char* path : {"/in/bin/setup", "/in/maps/north", "/in/stock.csv"}) Writer(stream).raw(*disk.get(path));
    disk.put("/stick/kit-v1.kestrel/data0000", stream);
    disk.put("/stick/kit-v1.kestrel/index",
             bundle::join_pages(must(records::read_index(disk, "/office", first)).pages));
    disk.put(label, clear);
  }
  bundle::SignedHead publish_changed(std::uint64_t seed) {
    disk.edit("/in/stock.csv", 100'000, noise(50, seed));
    return *must(publish::publish(disk, request())).signed_head;
  }
  Outcome export_from_laptop_that_knows(const bundle::SignedHead& newest) {
    return must(export_bundles(
        disk, {.state = "/laptop", .fleet = fleet(), .to = "/onward", .words = {{to_bytes(newest.bytes())}}}));
  }

  const bundle::SignedHead first;
  const std::string folder = "/stick/kit-v1.kestrel", label = folder + "/head";
};

TEST_F(Export, OneInTheClearIsNamedAndNeverChanged) {
  put_one_in_the_clear();
  const auto contents = [&] {
    std::vector<Bytes> all;
    for (const char* name : {"data0000", "index", "head"}) all.push_back(*disk.get(disk::join(folder, name)));
    return all;
  };
  const std::vector<Bytes> before = contents();
  EXPECT_TRUE(must(export_all()).carried.empty());
  publish_changed(1);
  const Outcome outcome = must(export_all());
  EXPECT_EQ(outcome.carried.at(0).head->number, 2);
  EXPECT_THAT(all_of(outcome), FailsWith("anyone can read \"/stick/kit-v1.kestrel\""));
  EXPECT_EQ(contents(), before);
  EXPECT_TRUE(from_stick(folder));
  EXPECT_TRUE(verdict("/laptop").ok());
}

TEST_F(Export, ASecondAtTheSameTimeIsRefused) {
  std::optional<Result<std::vector<Carried>>> second;
  ExportRequest slow{.state = "/office", .fleet = fleet(), .to = "/stick"};
  slow.checking = [&](std::uint64_t, std::uint64_t) {
    if (!second) second = to_stick();
  };
  EXPECT_TRUE(all_of(export_bundles(disk, slow)));
  EXPECT_THAT(second.value(), FailsWith("another export is writing"));
  EXPECT_TRUE(from_stick());
  EXPECT_TRUE(to_stick());
}

TEST_F(Export, ALaterFormatIsLeftAloneButADamagedFormatByteIsMended) {
  must(to_stick());
  for (const std::uint8_t format : {1, 3, 4}) {
    Bytes changed = *disk.get(label);
    changed[4] = format;
    disk.put(label, changed);
    must(to_stick());
  }
  must(from_stick());

  const Bytes later = to_bytes(as_bytes("KSEX\4 and whatever a later release puts after that"));
  disk.put(label, later);
  EXPECT_THAT(to_stick(), FailsWith("upgrade"));
  EXPECT_EQ(disk.get(label), later);
}

TEST_F(Export, ABundleWhoseRecordsAreDamagedIsNamed) {
  must(publish::publish(disk, request("/in/bin", "tools")));
  disk.put(records::paths::ledger(records::paths::version("/office", first.id())), Bytes(300));
  const Outcome outcome = must(export_all());
  EXPECT_EQ(outcome.carried.size(), 1);
  EXPECT_THAT(all_of(outcome), FailsWith("kit is not exported"));
}

TEST_F(Export, AnOlderVersionIsCarriedButIsNoSuccess) {
  must(to_stick());
  must(from_stick());
  const Outcome outcome = export_from_laptop_that_knows(publish_changed(3));
  EXPECT_EQ(outcome.carried.at(0).head.id(), first.id());
  EXPECT_THAT(all_of(outcome), FailsWith("v2 is the newest"));
}

TEST_F(Export, AWithdrawnVersionIsNotCarried) {
  must(to_stick());
  must(from_stick());
  must(publish::withdraw(disk, request()));
  const Outcome outcome = export_from_laptop_that_knows(publish_changed(3));
  EXPECT_TRUE(outcome.carried.empty());
  EXPECT_THAT(all_of(outcome), FailsWith("no version of kit is complete"));
}

}  // namespace
}  // namespace kestrel::sticks
