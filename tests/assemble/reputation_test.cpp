#include <gmock/gmock.h>

#include "tests/assemble/workbench.hpp"

namespace kestrel::assemble::testing {
namespace {

class Blaming : public ::testing::Test, public Workbench {
 protected:
  Blaming() : Workbench(1) { provenance.add(sender); }

  void delivers(int blobs) {
    for (; blobs > 0; --blobs) reputation.credit(provenance);
  }
  void spoils() { ASSERT_TRUE(reputation.judge_at_once(now, {slot, 0}, provenance)); }
  [[nodiscard]] bool shunned_after(Duration wait) const { return reputation.shuns(now + wait, sender.peer); }

  const Origin sender{{1}, {}, 1, false};
  Provenance provenance;
};

TEST_F(Blaming, OnlyNamesASenderThatSpoilsOneBlobInTen) {
  for (int round = 0; round < 100; ++round) {
    delivers(9);
    spoils();
  }
  EXPECT_EQ(reputation.convictions(), 0);
  EXPECT_THAT(accused, ::testing::ElementsAre(sender.peer));
}

TEST_F(Blaming, ShunsOneThatTurnsBadWithinFiveBlobsWhateverItHasEarned) {
  delivers(1000);
  for (int blob = 0; blob < 5; ++blob) spoils();
  EXPECT_TRUE(shunned_after(29s));
  EXPECT_FALSE(shunned_after(30s));
}

TEST_F(Blaming, EndsWhenTheLastResortDelivers) {
  spoils();
  EXPECT_LE(reputation.rests_until(sender.peer), now);
  delivers(5);
  EXPECT_TRUE(shunned_after(0s));
  delivers(1);
  EXPECT_FALSE(shunned_after(0s));
}

TEST_F(Blaming, LeavesALiarEverLongerAloneButNeverForOverHalfAMinute) {
  const Time start = now;
  int tries = 0;
  for (; now < start + 1h; ++tries) {
    spoils();
    EXPECT_LE(reputation.rests_until(sender.peer), now + 30s);
    now = std::max(now + 10ms, reputation.rests_until(sender.peer));
  }
  EXPECT_LT(tries, 140);
}

TEST_F(Blaming, LastsLongerForOneThatHasNeverDelivered) {
  spoils();
  EXPECT_TRUE(shunned_after(119s));
  EXPECT_FALSE(shunned_after(2min));
}

TEST_F(Blaming, GrowsWithEachRepeatAndFadesWithTime) {
  delivers(1);
  spoils();
  now += 30s;
  spoils();
  EXPECT_TRUE(shunned_after(119s));
  now += 2min + 20min;
  spoils();
  EXPECT_FALSE(shunned_after(30s));
}

}  // namespace
}  // namespace kestrel::assemble::testing
