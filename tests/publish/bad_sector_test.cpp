// The publisher's disk cannot read the record of one version.
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

class UnreadableLedger : public Office {
 protected:
  Result<Published> publish_notes(std::uint64_t seed) {
    disk.put("/in/notes", noise(100, seed));
    return publish(disk, request());
  }
  void spoil_ledger_of(const Published& version) {
    disk.spoil("/office/versions/" + to_hex(version.signed_head->id()) + "/ledger", 0);
    disk.cut_power(1);  // which empties the cache
    disk.restart();
  }
};

TEST_F(UnreadableLedger, OfAReplacedVersionStopsNoCommand) {
  const Published first = must(publish_notes(1));
  must(publish_notes(2));
  spoil_ledger_of(first);
  EXPECT_EQ(must(publish_notes(3)).head.number, 3);
  EXPECT_EQ(must(withdraw(disk, request())).head.number, 4);
}

TEST_F(UnreadableLedger, OfTheNewestVersionIsNotPassedOver) {
  must(publish_notes(1));
  spoil_ledger_of(must(publish_notes(2)));
  EXPECT_THAT(publish_notes(3), FailsWith("ledger"));
}

}  // namespace
}  // namespace kestrel::publish
