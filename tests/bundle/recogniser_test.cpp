#include "bundle/recogniser.hpp"

#include <gtest/gtest.h>

namespace kestrel::bundle {
namespace {

TEST(Recogniser, AnswersAsTheHashDoesBeforeAndAfterItHasLearnt) {
  const Bytes one(5000, 1), other(5000, 2);
  const BlobRef signed_as = BlobRef::of(one);
  Recogniser recogniser;
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(recogniser.matches(3, signed_as, other));
    EXPECT_TRUE(recogniser.matches(3, signed_as, one));
    EXPECT_FALSE(recogniser.matches(3, signed_as, ByteView(one).first(4999)));
    EXPECT_FALSE(recogniser.matches(2, BlobRef::of(other), one));
  }
  EXPECT_FALSE(check(signed_as, other));
}

TEST(Recogniser, AFingerprintThatHasDecayedCondemnsNothing) {
  const Bytes bytes(5000, 1);
  Recogniser recogniser;
  recogniser.learn(0, {});
  EXPECT_TRUE(recogniser.matches(0, BlobRef::of(bytes), bytes));
}

TEST(Recogniser, InheritsOnlyWhatHasTheSameHash) {
  const Bytes kept(5000, 1), dropped(5000, 2), added(5000, 3);
  const Index earlier{.segments = {{.plain = BlobRef::of(dropped)}, {.plain = BlobRef::of(kept)}}};
  const Index later{.segments = {{.plain = BlobRef::of(kept)}, {.plain = BlobRef::of(added)}}};
  Recogniser first, second;
  ASSERT_TRUE(first.matches(0, BlobRef::of(dropped), dropped) && first.matches(1, BlobRef::of(kept), kept));
  second.inherit(later, first, earlier);
  EXPECT_TRUE(second.knows(0));
  EXPECT_FALSE(second.knows(1));
  EXPECT_FALSE(second.matches(0, BlobRef::of(kept), dropped));
  EXPECT_FALSE(second.matches(1, BlobRef::of(added), kept));
}

}  // namespace
}  // namespace kestrel::bundle
