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

}  // namespace
}  // namespace kestrel::bundle
