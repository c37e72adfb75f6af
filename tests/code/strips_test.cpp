#include "core/code/strips.hpp"

#include <gmock/gmock.h>

#include "core/field/field.hpp"
#include "tests/code/holder.hpp"

namespace kestrel::code {
namespace {

constexpr Geometry kGrid{.symbol_bytes = 16};

Bytes first_strips(double need, Opening::Losses losses) {
  Bytes strips(100);
  strips.resize(Opening().choose(*Layout::of(kGrid, 4 * 32 * 16), 1, need, losses, strips));
  return strips;
}

TEST(Strips, OfABatchAreMixedAsPlainArithmeticWould) {
  constexpr std::size_t kRows = 10, kMembers = 40, kLength = 16;
  const Holder holder = Holder::of_groups(kGrid, 4, 1);
  Bytes rows(kRows * kMembers), payloads(kRows * kLength), expected(payloads.size());
  coefficients_from_seed(1, rows);
  for (std::size_t i = 0; i < kRows; ++i) {
    const ByteSpan row = ByteSpan(rows).subspan(i * kMembers, kMembers);
    const std::optional<Strip> strip = i % 5 < 4 ? std::optional<Strip>(i % 5) : std::nullopt;
    if (strip) keep_strip(*strip, row);
    EXPECT_EQ(strip_of(row), strip);
    for (std::size_t at = 0; at < kMembers * kLength; ++at) {
      const ByteView symbol = holder.symbol(holder.layout().members(2)[at / kLength]);
      expected[i * kLength + at % kLength] ^= field::times(row[at / kLength], symbol[at % kLength]);
    }
  }
  encode(holder.layout(), holder.segment(), 2, rows, payloads);
  EXPECT_EQ(payloads, expected);
}

TEST(Opening, SendsStripAfterStripUnlessLossesComeInRuns) {
  const Bytes apart = first_strips(32, {0, 1}), in_runs = first_strips(32, {0.3, 8});
  EXPECT_EQ(apart.size(), 28);
  EXPECT_TRUE(std::ranges::is_sorted(apart));
  EXPECT_EQ(in_runs.size(), 40);
  EXPECT_EQ(std::ranges::adjacent_find(in_runs), in_runs.end());
}

TEST(Opening, HasNoSparseMixesForAReceiverThatHoldsMuchOfTheGroup) {
  EXPECT_THAT(first_strips(16, {0.3, 1}), testing::IsEmpty());
}

TEST(Opening, HalvesTheWorkOfSolvingAndWastesNextToNothing) {
  for (const double loss : {0.0, 0.2, 0.3}) {
    SCOPED_TRACE(loss);
    Holder holder = Holder::of_groups(kGrid, 45, 2);
    Decoder decoder = holder.decoder();
    Random random(2);
    std::uint32_t received = 0;
    for (std::uint32_t group = 0; group < 45; ++group) {
      for (const Strip strip : first_strips(32, {loss, 1})) {
        Bytes row = holder.mix(group).coefficients;
        keep_strip(strip, row);
        if (!random.chance(loss)) decoder.add(holder.mix(group, row).view()), ++received;
      }
    }
    for (; !decoder.full(); ++received) {
      const auto need = shortfall_of(decoder);
      decoder.add(holder.mix(std::ranges::max_element(need) - need.begin()).view());
    }
    const Solution solution = decoder.solution();
    EXPECT_TRUE(holder.matches(solution.bytes));
    EXPECT_LT(solution.row_operations, 26 * decoder.rank());  // dense mixes take 44
    EXPECT_LT(received, 1.005 * decoder.rank());
  }
}

}  // namespace
}  // namespace kestrel::code
