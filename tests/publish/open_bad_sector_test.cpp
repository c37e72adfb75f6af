// A known issue: the publisher's disk cannot read the record of a version that has been replaced.
#include <gtest/gtest-spi.h>

#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

class UnreadableOldLedger : public Office {};

TEST_F(UnreadableOldLedger, DoesNotYetLetTheBundleBePublishedAgain) {
  must(publish(disk, request()));
  std::vector<std::string> ledgers = disk.files("/office/versions");
  std::erase_if(ledgers, [](const std::string& path) { return !path.ends_with("/ledger"); });
  ASSERT_EQ(ledgers.size(), 1);
  disk.put("/in/notes", noise(100, 1));
  must(publish(disk, request()));
  disk.spoil(ledgers[0], 0);
  disk.cut_power(1);  // which empties the cache
  disk.restart();
  disk.put("/in/notes", noise(200, 2));
  const Result<Published> third = publish(disk, request());
  EXPECT_TRUE(third || third.error().kind == Error::Kind::io);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(third), "third");
}

}  // namespace
}  // namespace kestrel::publish
