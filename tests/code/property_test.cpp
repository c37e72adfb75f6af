// Random geometries, lengths and kinds of packet, against plain Gaussian elimination over the whole segment.
#include <gtest/gtest.h>

#include <numeric>

#include "core/code/strips.hpp"
#include "core/field/field.hpp"
#include "tests/code/holder.hpp"

namespace kestrel::code {
namespace {

class PlainRank {
 public:
  explicit PlainRank(const Layout& layout) : layout_(layout), rows_(layout.symbols()) {}

  bool add(PacketView packet) {
    Bytes row(layout_.symbols());
    const auto members = layout_.members(packet.group);
    for (std::size_t i = 0; i < members.size(); ++i) row[members[i]] = packet.coefficients[i];
    for (std::size_t column = 0; column < row.size(); ++column) {
      if (row[column] == 0) continue;
      if (rows_[column].empty()) {
        rows_[column] = row;
        return true;
      }
      const std::uint8_t factor = field::times(row[column], field::inverse(rows_[column][column]));
      for (std::size_t i = column; i < row.size(); ++i) row[i] ^= field::times(factor, rows_[column][i]);
    }
    return false;
  }

 private:
  const Layout& layout_;
  std::vector<Bytes> rows_;
};

Holder random_holder(Random& random) {
  const auto up_to = [&](std::uint32_t most) { return static_cast<std::uint32_t>(1 + random.below(most)); };
  const Geometry geometry{15 + up_to(60), up_to(40), up_to(13) - 1, static_cast<Overlap>(random.below(5))};
  const std::uint32_t symbols_max = std::min(geometry.own * kGroupsMax, 200U);
  return {geometry, up_to(symbols_max * geometry.symbol_bytes), random.next()};
}

Packet random_packet(Holder& holder, const Decoder& decoder, double sparse_share, Random& random) {
  const auto group = static_cast<std::uint32_t>(random.below(holder.layout().groups()));
  if (decoder.rank(group) > 0 && random.chance(0.1)) return recoded(decoder, group, random);
  if (!random.chance(sparse_share)) return holder.mix(group);
  if (Bytes row = holder.mix(group).coefficients; strips_in(row.size()) > 1 && random.chance(0.8)) {
    keep_strip(random.below(strips_in(row.size())), row);
    return holder.mix(group, row);
  }
  if (random.chance(0.5)) return holder.sparse_mix(group, random.below(4));
  Bytes unit(holder.layout().members(group).size());
  unit[random.below(unit.size())] = 1;
  return holder.mix(group, unit);
}

TEST(CodeProperty, RankIsExactAfterEveryPacketAndTheSolutionIsTheSegment) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Holder holder = random_holder(random);
    Decoder decoder = holder.decoder();
    Decoder counter = holder.decoder(false);
    PlainRank plain(holder.layout());
    const double sparse_share = static_cast<double>(seed % 5) / 4;
    while (!decoder.full()) {
      const Packet packet = random_packet(holder, decoder, sparse_share, random);
      ASSERT_TRUE(decoder.fits(packet.view()));
      const bool useful = plain.add(packet.view());
      ASSERT_EQ(decoder.add(packet.view()), useful);
      ASSERT_EQ(counter.add({packet.group, packet.coefficients, {}}), useful);
    }
    ASSERT_TRUE(holder.matches(decoder.solve()));
    ASSERT_TRUE(counter.solve().empty());
  }
}

TEST(CodeProperty, TheShortfallCompletesTheRankFromAnyState) {
  std::uint32_t useless = 0;
  std::uint32_t groups = 0;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    Holder holder = random_holder(random);
    Decoder decoder = holder.decoder();
    const std::uint64_t start = random.below(holder.layout().symbols());
    while (decoder.rank() < start) decoder.add(random_packet(holder, decoder, seed % 2 == 0 ? 0 : 0.9, random).view());

    const std::vector<std::uint16_t> need = shortfall_of(decoder);
    ASSERT_EQ(std::accumulate(need.begin(), need.end(), decoder.rank()), holder.layout().symbols());
    // Each try starts from the same state. A wrong plan fails every time, and a right one in under 12% of tries.
    Decoder tried = decoder;
    for (int tries = 0; tries < 8 && !tried.full(); ++tries) {
      tried = decoder;
      for (std::uint32_t g = 0; g < need.size(); ++g) {
        groups += need[g] > 0 ? 1 : 0;
        for (std::uint32_t i = 0; i < need[g]; ++i) useless += tried.add(holder.mix(g).view()) ? 0 : 1;
      }
    }
    ASSERT_TRUE(tried.full());
    ASSERT_TRUE(holder.matches(tried.solve()));
  }
  // By chance, a group's mixes fall one short at most once in 255 times.
  EXPECT_LT(useless, groups / 128);
}

}  // namespace
}  // namespace kestrel::code
