#include "core/code/decoder.hpp"

#include <gmock/gmock.h>

#include <optional>

#include "tests/code/holder.hpp"

namespace kestrel::code {
namespace {

using testing::Each;

constexpr Geometry kGrid{.symbol_bytes = 64};
constexpr Geometry kDisjoint{.symbol_bytes = 64, .overlap = Overlap::disjoint};

// Offers `count` mixes of a group, with a few more in case some add nothing by chance. Returns how many were kept.
std::uint32_t feed(Holder& holder, Decoder& decoder, std::uint32_t group, std::uint32_t count) {
  std::uint32_t kept = 0;
  for (std::uint32_t i = 0; i < count + 3 && kept < count; ++i) kept += decoder.add(holder.mix(group).view()) ? 1 : 0;
  return kept;
}

void finish(Holder& holder, Decoder& decoder) {
  while (!decoder.full()) {
    const auto need = shortfall_of(decoder);
    ASSERT_EQ(feed(holder, decoder, std::ranges::max_element(need) - need.begin(), 1), 1);
  }
}

TEST(Decoder, DecodesSegmentsOfAnyLength) {
  for (const std::uint32_t bytes : {1, 300, 1376, 1377, 44'032, 44'033, 80'000, 500'001, 1'179'648}) {
    SCOPED_TRACE(bytes);
    Holder holder({}, bytes, bytes);
    Decoder decoder = holder.decoder();
    finish(holder, decoder);
    EXPECT_TRUE(holder.matches(decoder.solve()));
    EXPECT_FALSE(decoder.add(holder.mix(0).view()));
  }
}

TEST(Overlap, AGroupShortOfPacketsIsFinishedByItsNeighbours) {
  for (const Geometry& geometry : {kGrid, kDisjoint}) {
    Holder holder = Holder::of_groups(geometry, 9, 1);
    Decoder decoder = holder.decoder();
    feed(holder, decoder, 0, 24);
    for (std::uint32_t g = 1; g < 9; ++g) feed(holder, decoder, g, 33);
    EXPECT_EQ(decoder.rank(0), 24);
    if (geometry == kDisjoint) {
      EXPECT_EQ(shortfall_of(decoder)[0], 8);
    } else {
      ASSERT_TRUE(decoder.full());
      EXPECT_TRUE(holder.matches(decoder.solve()));
    }
  }
}

TEST(Overlap, InactivationSolvesGroupsOfWhichNoneCanBeSolvedAlone) {
  Holder holder = Holder::of_groups(kGrid, kGroupsMax, 2);
  Decoder decoder = holder.decoder();
  for (std::uint32_t g = 0; g < kGroupsMax; ++g) ASSERT_EQ(feed(holder, decoder, g, 32), 32);
  const Solution solution = decoder.solution();
  EXPECT_TRUE(holder.matches(solution.bytes));
  EXPECT_GE(solution.inactivations, 8);
  EXPECT_LE(solution.inactivations, holder.layout().links() / 2);
  EXPECT_LE(solution.row_operations, 50 * decoder.rank());
}

TEST(Overlap, PeelingAloneServesWhenOneGroupIsWhole) {
  Holder holder = Holder::of_groups(kGrid, 2, 3);
  Decoder decoder = holder.decoder();
  ASSERT_EQ(feed(holder, decoder, 1, 40), 40);
  ASSERT_EQ(feed(holder, decoder, 0, 40), 24);
  EXPECT_EQ(decoder.solution().inactivations, 0);
  EXPECT_TRUE(holder.matches(decoder.solve()));
}

TEST(Shortfall, EachUsefulPacketLowersOneEntryByOne) {
  Holder holder = Holder::of_groups(kGrid, 12, 4);
  Decoder decoder = holder.decoder();
  Random random(4);
  EXPECT_THAT(shortfall_of(decoder), Each(32));
  while (!decoder.full()) {
    const auto before = shortfall_of(decoder);
    int fall = decoder.add(holder.mix(random.below(12)).view()) ? 1 : 0;
    const auto after = shortfall_of(decoder);
    for (std::uint32_t g = 0; g < 12; ++g) {
      ASSERT_LE(after[g], before[g]);
      fall -= before[g] - after[g];
    }
    ASSERT_EQ(fall, 0);
  }
}

TEST(Shortfall, ASurplusInOneGroupRelievesTheOthersEvenly) {
  Holder holder = Holder::of_groups(kGrid, 9, 5);
  Decoder decoder = holder.decoder();
  feed(holder, decoder, 0, 40);
  EXPECT_THAT(shortfall_of(decoder), testing::ElementsAre(0, 31, 31, 31, 31, 31, 31, 31, 31));
}

TEST(Recoding, ARelayPassesOnExactlyWhatItHoldsBeforeItCanDecode) {
  Holder holder = Holder::of_groups(kGrid, 4, 6);
  Decoder relay = holder.decoder();
  Decoder child = holder.decoder();
  Random random(6);
  for (std::uint32_t g = 0; g < 4; ++g) feed(holder, relay, g, 10 + g);
  for (std::uint32_t i = 0; i < 200; ++i) {
    const Packet packet = recoded(relay, i % 4, random);
    ASSERT_TRUE(is_true_mix(holder.layout(), holder.segment(), packet.view()));
    child.add(packet.view());
  }
  for (std::uint32_t g = 0; g < 4; ++g) EXPECT_EQ(child.rank(g), 10 + g);
}

TEST(Recoding, ABatchIsThatManyIndependentTrueMixes) {
  constexpr std::size_t kRows = 7;
  Holder holder = Holder::of_groups(kGrid, 4, 16);
  Decoder relay = holder.decoder();
  Decoder child = holder.decoder();
  Random random(16);
  feed(holder, relay, 1, 20);
  Bytes coefficients(kRows * 40);
  Bytes payloads(kRows * 64);
  relay.recode(1, random, coefficients, payloads);
  for (std::size_t i = 0; i < kRows; ++i) {
    const PacketView packet{1, ByteView(coefficients).subspan(i * 40, 40), ByteView(payloads).subspan(i * 64, 64)};
    EXPECT_TRUE(is_true_mix(holder.layout(), holder.segment(), packet));
    EXPECT_TRUE(child.add(packet));
  }
}

TEST(Recoding, TwoRelaysThatCannotDecodeTogetherServeAPeerThatCan) {
  Holder holder = Holder::of_groups(kGrid, 6, 7);
  std::array relays{holder.decoder(), holder.decoder()};
  Decoder child = holder.decoder();
  Random random(7);
  for (Decoder& relay : relays) {
    for (std::uint32_t g = 0; g < 6; ++g) feed(holder, relay, g, 17);
    for (std::uint32_t i = 0; i < 6 * 18; ++i) child.add(recoded(relay, i % 6, random).view());
  }
  ASSERT_TRUE(child.full());
  EXPECT_TRUE(holder.matches(child.solve()));
}

enum class Relay { forwards, recodes, ideal };

// The packets that a source sends blind until the last of six peers in a row can decode, at 30% loss on each hop.
// A seed loses the same packets whatever the relays do. One that can decode sends fresh mixes, as a real peer does. An
// ideal one also does whenever it has had more of that group than the next peer, which gives the maximum flow.
std::uint32_t sent_down_a_chain(Relay relay, std::uint64_t seed) {
  Holder holder = Holder::of_groups(kGrid, 12, seed);
  std::vector<Decoder> chain(6, holder.decoder());
  std::vector flow(12, std::vector<std::uint32_t>(chain.size()));
  Random losses(seed), random(~seed);
  std::uint32_t sent = 0;
  for (; !chain.back().full(); ++sent) {
    const std::uint32_t group = sent % 12;
    std::optional<Packet> packet = holder.mix(group);
    for (std::size_t hop = 0; hop < chain.size(); ++hop) {
      if (relay == Relay::ideal) {
        const bool ahead = hop == 0 || chain[hop - 1].full() || flow[group][hop - 1] > flow[group][hop];
        packet = ahead ? holder.mix(group) : std::optional<Packet>();
      }
      if (losses.chance(0.3)) packet.reset();
      if (packet) {
        chain[hop].add(packet->view());
        ++flow[group][hop];
      }
      if (relay == Relay::recodes && chain[hop].rank(group) > 0) {
        packet = chain[hop].full() ? holder.mix(group) : recoded(chain[hop], group, random);
      }
    }
  }
  EXPECT_TRUE(holder.matches(chain.back().solve()));
  return sent;
}

// Forwarding compounds the losses: 12% of packets arrive. With recoding, each hop makes good its own, and only chance
// coefficients, about once in 255, keep it from the maximum flow.
TEST(Recoding, ReachesTheMaximumFlowOfALossyChain) {
  std::uint32_t recoding = 0, ideal = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    const std::uint32_t sent = sent_down_a_chain(Relay::recodes, seed);
    EXPECT_LT(3 * sent, sent_down_a_chain(Relay::forwards, seed)) << seed;
    recoding += sent;
    ideal += sent_down_a_chain(Relay::ideal, seed);
  }
  EXPECT_LE(recoding, ideal + ideal / 255);
}

TEST(PlainSymbols, OnlyTheMissingOnesAreAskedForAndSolved) {
  Holder holder(kGrid, 20 * 32 * 64 - 5, 9);
  Decoder decoder = holder.decoder();
  for (std::uint32_t i = 0; i < holder.layout().symbols(); ++i) {
    if (i >= 90 && i < 100) continue;
    ASSERT_TRUE(decoder.add_symbol(i, holder.symbol(i)));
    ASSERT_FALSE(decoder.add_symbol(i, holder.symbol(i)));
  }
  std::vector<std::uint16_t> expected(20);
  expected[2] = 6;
  expected[3] = 4;
  EXPECT_EQ(shortfall_of(decoder), expected);
  finish(holder, decoder);
  EXPECT_TRUE(holder.matches(decoder.solve()));
  EXPECT_LE(decoder.solution().row_operations, 10 * 40);
}

TEST(Decoder, ItsKeptPacketsRebuildItAfterARestart) {
  Holder holder = Holder::of_groups(kGrid, 7, 10);
  Decoder before = holder.decoder();
  Random random(10);
  for (std::uint32_t i = 0; i < 200; i += 9) before.add_symbol(i, holder.symbol(i));
  while (before.rank() < 200) before.add(holder.mix(random.below(7)).view());
  Decoder after = holder.decoder();
  for (std::uint32_t i = 0; i < before.rank(); ++i) ASSERT_TRUE(after.add(before.packet(i)));
  EXPECT_EQ(shortfall_of(after), shortfall_of(before));
  finish(holder, after);
  EXPECT_TRUE(holder.matches(after.solve()));
}

TEST(Decoder, UselessPacketsCostNoMemory) {
  Holder holder = Holder::of_groups(kGrid, 12, 11);
  Decoder decoder = holder.decoder();
  ASSERT_EQ(feed(holder, decoder, 3, 40), 40);
  const std::size_t memory = decoder.memory_bytes();
  EXPECT_EQ(feed(holder, decoder, 3, 5000), 0);
  EXPECT_FALSE(decoder.add(holder.mix(3, Bytes(40)).view()));
  EXPECT_EQ(decoder.memory_bytes(), memory);
}

TEST(Decoder, TheLargestGeometryStaysWithinItsBounds) {
  const Geometry largest{kPacketBytesMax - kMembersMax, kMembersMax - kBorrowedMax, kBorrowedMax};
  Holder holder = Holder::of_groups(largest, kGroupsMax, 12);
  Decoder decoder = holder.decoder();
  for (std::uint32_t g = 0; g < kGroupsMax; ++g) {
    feed(holder, decoder, g, largest.own);
    ASSERT_LT(decoder.memory_bytes(), 11'000'000);
  }
  const Solution solution = decoder.solution();
  EXPECT_TRUE(holder.matches(solution.bytes));
  EXPECT_LT(solution.row_operations, 200 * decoder.rank());
}

TEST(Decoder, APacketOfTheWrongShapeDoesNotFit) {
  Holder holder = Holder::of_groups(kGrid, 2, 13);
  const Packet good = holder.mix(1);
  const Decoder decoder = holder.decoder();
  EXPECT_TRUE(decoder.fits(good.view()));
  for (const PacketView bad :
       {PacketView{2, good.coefficients, good.payload},
        PacketView{1, ByteView(good.coefficients).first(39), good.payload}, PacketView{1, good.coefficients, {}}}) {
    EXPECT_FALSE(decoder.fits(bad));
    EXPECT_FALSE(is_true_mix(holder.layout(), holder.segment(), bad));
  }
}

TEST(Decoder, TheSegmentShowsWhichKeptPacketWasWrong) {
  Holder holder = Holder::of_groups(kGrid, 4, 14);
  Decoder decoder = holder.decoder();
  feed(holder, decoder, 2, 5);
  Packet wrong = holder.mix(2);
  wrong.payload[63] ^= 1;
  ASSERT_TRUE(decoder.add(wrong.view()));
  finish(holder, decoder);
  EXPECT_FALSE(holder.matches(decoder.solve()));
  for (std::uint32_t i = 0; i < decoder.rank(); ++i) {
    EXPECT_EQ(is_true_mix(holder.layout(), holder.segment(), decoder.packet(i)), i != 5);
  }
}

TEST(Encoder, ABatchEqualsItsRowsOneByOne) {
  constexpr std::size_t kRows = 11;
  const Holder holder({}, 100'000, 15);
  const std::uint32_t group = holder.layout().groups() - 1;
  const std::size_t size = holder.layout().members(group).size();
  Bytes coefficients(kRows * size);
  Bytes payloads(kRows * 1376);
  coefficients_from_seed(15, coefficients);
  encode(holder.layout(), holder.segment(), group, coefficients, payloads);
  for (std::size_t i = 0; i < kRows; ++i) {
    EXPECT_EQ(holder.mix(group, to_bytes(ByteView(coefficients).subspan(i * size, size))).payload,
              to_bytes(ByteView(payloads).subspan(i * 1376, 1376)));
  }
}

// A generator that is linear over GF(2) would stop at the seed's bit length.
TEST(Seeds, ConsecutiveOnesReachFullRank) {
  Decoder decoder(Layout::of({16, kMembersMax, 0}, 16 * kMembersMax), false);
  Bytes coefficients(kMembersMax);
  for (std::uint64_t seed = 0; seed < kMembersMax + 2; ++seed) {
    coefficients_from_seed(seed, coefficients);
    decoder.add({0, coefficients, {}});
  }
  EXPECT_TRUE(decoder.full());
}

}  // namespace
}  // namespace kestrel::code
