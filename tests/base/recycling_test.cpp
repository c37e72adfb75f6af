#include "core/base/recycling.hpp"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

constexpr std::size_t kSize = 1 << 20;

TEST(Recycling, HandsOutABufferOnlyOnceItsLastOwnerHasLetGo) {
  drop_recycled();
  SharedBytes first = share(Bytes(kSize, 7)), second = first;
  first.reset();
  EXPECT_EQ(recycled(kSize), Bytes(kSize));
  second.reset();
  EXPECT_EQ(recycled(kSize - 9), Bytes(kSize - 9, 7));
}

TEST(Recycling, WastesNoLargeBufferOnASmallNeed) {
  drop_recycled();
  recycle(Bytes(kSize));
  EXPECT_LT(recycled(kSize / 2).capacity(), kSize);
}

}  // namespace
}  // namespace kestrel
