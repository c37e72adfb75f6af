// The rank of fresh mixes, which the decoder only counts.
#include <gmock/gmock.h>

#include "core/code/strips.hpp"
#include "tests/code/holder.hpp"

namespace kestrel::code {
namespace {

constexpr Geometry kGrid{.symbol_bytes = 16};

PacketView fresh(const Packet& packet) { return {packet.group, packet.coefficients, packet.payload, true}; }

// Of a group that needs one. Three in four are sparse.
Packet next_mix(Holder& holder, const Decoder& decoder, Random& random) {
  const auto need = shortfall_of(decoder);
  std::uint32_t group = random.below(need.size());
  while (need[group] == 0 && random.chance(0.8)) group = random.below(need.size());
  Bytes row = holder.mix(group).coefficients;
  if (strips_in(row.size()) > 1 && random.chance(0.75)) keep_strip(random.below(strips_in(row.size())), row);
  return holder.mix(group, row);
}

TEST(Counting, FindsEverySegmentAndIsSeldomWrong) {
  Random random(1);
  int miscounted = 0;
  constexpr int kSegments = 500;
  for (int seed = 0; seed < kSegments; ++seed) {
    SCOPED_TRACE(seed);
    const Geometry geometry{16, seed % 2 == 0 ? 32 : 1 + static_cast<std::uint32_t>(random.below(100)),
                            static_cast<std::uint32_t>(random.below(kBorrowedMax)), static_cast<Overlap>(seed % 5)};
    Holder holder(geometry, 1 + random.below(geometry.segment_bytes_max() / 6), seed);
    Decoder decoder = holder.decoder();
    const auto fill = [&] {
      while (!decoder.full()) decoder.add(fresh(next_mix(holder, decoder, random)));
      return decoder.solve();
    };
    const bool solved = !fill().empty();
    ASSERT_EQ(decoder.verify().empty(), solved);
    miscounted += solved ? 0 : 1;
    ASSERT_TRUE(holder.matches(fill()));
  }
  EXPECT_GT(miscounted, 0);
  EXPECT_LT(miscounted, kSegments / 10);
}

TEST(Counting, NeedsExactlyWhatCompletesTheRank) {
  Holder holder = Holder::of_groups(kGrid, 20, 2);
  Decoder decoder = holder.decoder();
  Random random(2);
  while (decoder.rank() < 600) decoder.add(fresh(next_mix(holder, decoder, random)));
  const auto need = shortfall_of(decoder);
  for (std::uint32_t group = 0; group < need.size(); ++group) {
    for (int i = 0; i < need[group]; ++i) EXPECT_TRUE(decoder.add(fresh(holder.mix(group))));
  }
  EXPECT_TRUE(decoder.full());
}

TEST(Counting, EndsWithTheFirstPacketThatIsNotFresh) {
  Holder holder = Holder::of_groups(kGrid, 3, 3);
  Decoder decoder = holder.decoder();
  const Packet twice = holder.mix(1), other = holder.mix(2);
  for (const Packet* packet : {&twice, &twice, &other}) EXPECT_TRUE(decoder.add(fresh(*packet)));
  EXPECT_FALSE(decoder.add(other.view()));
  ASSERT_EQ(decoder.rank(), 2);
  EXPECT_EQ(to_bytes(decoder.packet(2, 0).payload), other.payload);
  EXPECT_FALSE(decoder.add(fresh(twice)));
}

}  // namespace
}  // namespace kestrel::code
