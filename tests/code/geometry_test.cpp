#include "core/code/geometry.hpp"

#include <gmock/gmock.h>

#include <set>

#include "core/code/packet.hpp"

namespace kestrel::code {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::uint32_t> borrowed_by(const Layout& layout, std::uint32_t group) {
  const auto borrowed = layout.members(group).subspan(layout.owned(group));
  return {borrowed.begin(), borrowed.end()};
}

std::shared_ptr<const Layout> layout_of(std::uint32_t symbols, Overlap overlap = Overlap::grid) {
  return Layout::of({.overlap = overlap}, symbols * Geometry{}.symbol_bytes);
}

std::string refusal(const Geometry& geometry) {
  const Status status = check(geometry);
  return status ? "" : status.error().message;
}

TEST(Geometry, TheBoundsThemselvesAreAccepted) {
  EXPECT_EQ(refusal({}), "");
  EXPECT_EQ(refusal({kSymbolBytesMin, 1, 0}), "");
  EXPECT_EQ(refusal({kPacketBytesMax - kMembersMax, kMembersMax - kBorrowedMax, kBorrowedMax}), "");
}

TEST(Geometry, NarrowSymbolsKeepEveryBlobWithinItsGroups) {
  for (const Geometry& geometry : {Geometry{}, Geometry{.symbol_bytes = 1152}}) {
    const auto longest = static_cast<std::uint32_t>(geometry.segment_bytes_max());
    EXPECT_EQ(geometry.narrowed(longest / 2), Geometry{.symbol_bytes = kNarrowSymbolBytes});
    EXPECT_EQ(geometry.narrowed(longest).symbol_bytes, kNarrowSymbolBytes);
    EXPECT_LE(Layout::of(geometry.narrowed(longest), longest)->groups(), kGroupsMax);
  }
  EXPECT_EQ(Geometry{.symbol_bytes = 512}.narrowed(1000).symbol_bytes, 512);
}

TEST(Geometry, PastTheBoundsItIsRefusedWithTheWayOut) {
  EXPECT_THAT(refusal({15, 32, 8}), HasSubstr("use 16 to 1376"));
  EXPECT_THAT(refusal({1377, 32, 8}), HasSubstr("use 16 to 1376"));
  EXPECT_THAT(refusal({1024, 0, 8}), HasSubstr("at least 1"));
  EXPECT_THAT(refusal({1024, 32, 25}), HasSubstr("at most 24"));
  EXPECT_THAT(refusal({1024, 121, 8}), HasSubstr("at most 128"));
  EXPECT_THAT(refusal({1024, UINT32_MAX, 8}), HasSubstr("at most 128"));
  EXPECT_THAT(refusal({1024, 32, 8, static_cast<Overlap>(5)}), HasSubstr("unknown"));
}

void expect_sound(const Layout& layout, std::uint32_t borrowed) {
  std::uint32_t next = 0;
  std::vector<std::vector<std::uint32_t>> holders(layout.symbols());
  for (std::uint32_t g = 0; g < layout.groups(); ++g) {
    const auto members = layout.members(g);
    ASSERT_LE(layout.owned(0) - layout.owned(g), 1);
    ASSERT_EQ(members.size(), layout.owned(g) + borrowed);
    ASSERT_EQ(std::set(members.begin(), members.end()).size(), members.size());
    for (const std::uint32_t symbol : members.first(layout.owned(g))) {
      ASSERT_EQ(symbol, next++);
      ASSERT_EQ(layout.owner(symbol), g);
    }
    for (const std::uint32_t symbol : members) holders.at(symbol).push_back(g);
  }
  ASSERT_EQ(next, layout.symbols());
  for (std::uint32_t g = 0; g < layout.groups(); ++g) {
    for (std::size_t i = 0; i < layout.members(g).size(); ++i) {
      const std::uint16_t link = layout.links(g)[i];
      const std::uint32_t symbol = layout.members(g)[i];
      ASSERT_EQ(link == Layout::kNoLink, holders[symbol].size() == 1);
      if (link == Layout::kNoLink) continue;
      ASSERT_TRUE(std::ranges::is_permutation(layout.linked(link), holders[symbol]));
      ASSERT_EQ(layout.linked(link).front(), layout.owner(symbol));
    }
  }
}

TEST(Layout, EveryLengthIsCoveredOnceAndOverlapsWhereItCan) {
  for (const Overlap overlap :
       {Overlap::disjoint, Overlap::head_to_toe, Overlap::annex, Overlap::expander, Overlap::grid}) {
    for (std::uint32_t symbols = 1; symbols <= 32 * kGroupsMax; symbols += symbols < 140 ? 1 : 13) {
      SCOPED_TRACE(symbols);
      const auto layout = layout_of(symbols, overlap);
      ASSERT_EQ(layout->groups(), divide_up(symbols, 32));
      ASSERT_NO_FATAL_FAILURE(expect_sound(*layout, symbols > 32 && overlap != Overlap::disjoint ? 8 : 0));
    }
  }
}

TEST(Layout, AShortLastSymbolCountsAsOne) {
  EXPECT_EQ(Layout::of({}, 1)->symbols(), 1);
  EXPECT_EQ(Layout::of({}, 1376)->symbols(), 1);
  EXPECT_EQ(Layout::of({}, 1377)->symbols(), 2);
}

// Examples for docs/internals/formats/coding.md. Peers of different builds must agree on them.
TEST(CodingFormat, LayoutsAreFixed) {
  EXPECT_THAT(borrowed_by(*layout_of(70), 0), ElementsAre(24, 48, 26, 50, 28, 52, 30, 54));
  EXPECT_THAT(borrowed_by(*layout_of(640), 0), ElementsAre(32, 97, 162, 227, 292, 357, 422, 487));
  EXPECT_THAT(borrowed_by(*layout_of(640, Overlap::head_to_toe), 0), ElementsAre(32, 33, 34, 35, 36, 37, 38, 39));
  EXPECT_THAT(borrowed_by(*layout_of(640, Overlap::expander), 0), ElementsAre(288, 481, 66, 35, 324, 357, 486, 263));
  EXPECT_THAT(borrowed_by(*layout_of(640, Overlap::annex), 0), ElementsAre(524, 517, 631, 636, 415, 114, 111, 217));
}

TEST(CodingFormat, SeedsAreFixed) {
  Bytes coefficients(12);
  coefficients_from_seed(1, coefficients);
  EXPECT_THAT(coefficients, ElementsAre(114, 215, 194, 221, 48, 128, 239, 191, 71, 170, 242, 130));
}

TEST(Layout, IsKeptOnlyWhileItIsInUseOrRecent) {
  const Geometry geometry{.symbol_bytes = 17};
  const auto used = Layout::of(geometry, 17);
  const std::weak_ptr<const Layout> unused = Layout::of(geometry, 2 * 17);
  for (std::uint32_t symbols = 3; symbols < 200; ++symbols) Layout::of(geometry, symbols * 17);
  EXPECT_TRUE(unused.expired());
  EXPECT_EQ(Layout::of(geometry, 17), used);
}

}  // namespace
}  // namespace kestrel::code
