// Bad memory changes one number in one message, once.
#include <gtest/gtest.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

constexpr std::uint32_t kPeers = 20;

// The seed, and the bit.
class WrongBit : public ::testing::TestWithParam<std::tuple<std::uint64_t, int>> {
 protected:
  // Returns how many peers the view has heard from all through the last half of that time.
  std::size_t watch(Duration duration) {
    std::size_t fewest = kPeers;
    for (Duration done{}; done < duration; done += 1s) {
      fleet[0].census.watch(fleet.now());
      fleet.run_for(1s);
      const std::size_t heard = std::ranges::count(fleet[0].census.view(fleet.now()).rows, false, &Row::silent);
      if (done >= duration / 2) fewest = std::min(fewest, heard);
    }
    return fewest;
  }

  // `number_in` points at the number, in the first message of this kind that any peer but the watcher gets.
  template <class Kind>
  void expect_recovery(std::function<std::uint32_t&(Kind&)> number_in, Duration watched_before) {
    fleet.run_for(30s);
    watch(watched_before);
    bool flipped = false;
    fleet.garble = [&](std::uint32_t index, Bytes& bytes) {
      Message message = decode(fleet.now(), bytes).value();
      if (flipped || index == 0 || !std::holds_alternative<Kind>(message)) return;
      number_in(std::get<Kind>(message)) ^= 1U << std::get<1>(GetParam());
      bytes = encode(fleet.now(), message);
      flipped = true;
    };
    EXPECT_EQ(watch(60s), kPeers);
    ASSERT_TRUE(flipped);

    fleet.holdings = [](std::uint32_t, Time) { return std::vector{Holding{.bundle = "maps", .number = 2}}; };
    EXPECT_EQ(watch(15s), kPeers);
    for (const Row& row : fleet[0].census.view(fleet.now()).rows) EXPECT_EQ(row.status.holdings.at(0).number, 2);
  }

  Fleet fleet{{.peers = kPeers, .dials = 4, .loss = 0.1, .rtt_max = 200ms, .seed = std::get<0>(GetParam())}};
};

TEST_P(WrongBit, InTheBeatOfTheFirstOffer) {
  expect_recovery<Offer>([](Offer& offer) -> std::uint32_t& { return offer.route.beat; }, 0s);
}

TEST_P(WrongBit, InTheBeatOfALaterOffer) {
  expect_recovery<Offer>([](Offer& offer) -> std::uint32_t& { return offer.route.beat; }, 50s);
}

TEST_P(WrongBit, InTheBeatOfAnAck) {
  expect_recovery<Ack>([](Ack& ack) -> std::uint32_t& { return ack.route.beat; }, 50s);
}

TEST_P(WrongBit, InTheSequenceOfALaterReport) {
  expect_recovery<Report>([](Report& report) -> std::uint32_t& { return report.sequence; }, 50s);
}

TEST_P(WrongBit, InTheSequenceOfAReportThatCarriesACard) {
  expect_recovery<Report>([](Report& report) -> std::uint32_t& { return report.sequence; }, 0s);
}

INSTANTIATE_TEST_SUITE_P(SeedsAndBits, WrongBit,
                         ::testing::Combine(::testing::Values(1, 2, 3), ::testing::Values(3, 5, 6, 13, 31)));

}  // namespace
}  // namespace kestrel::census::testing
