#include "swarm/site/workload.hpp"

#include <gtest/gtest.h>

namespace kestrel::site {
namespace {

// A gateway with an uplink of 1 MB/s fetches, passes on and serves at 0.5 MB/s each.
class BusyGateway : public testing::Test {
 protected:
  void pass(int rounds, double batch_rate = 1e6) {
    for (int round = 0; round < rounds; ++round) {
      reading.uplink = batch_rate;
      reading.useful.far += 10;
      reading.served.near += 12.5e3;
      reading.served.far += serves * 0.025;
      workload.review(reading, 0.025);
    }
  }

  Workload workload;
  Workload::Reading reading{};
  double serves = 0.5e6;
};

TEST_F(BusyGateway, AsksForHelpThoughSomeBatchesWereBunched) {
  pass(2, 1e9);
  pass(40);
  pass(2, 1e9);
  pass(1);
  EXPECT_EQ(workload.help(), wire::Help::serving);
}

TEST_F(BusyGateway, GoesOnAskingWhileARivalThatDoesNotLeadsTheList) {
  pass(80);
  serves = 0;
  pass(80);
  EXPECT_EQ(workload.help(), wire::Help::serving);
}

}  // namespace
}  // namespace kestrel::site
