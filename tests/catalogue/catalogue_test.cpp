#include "swarm/catalogue/catalogue.hpp"

#include <gtest/gtest.h>

#include "tests/assemble/version.hpp"

namespace kestrel::catalogue {
namespace {

bundle::SignedHead head_of(const std::string& name, std::uint64_t number) {
  return assemble::testing::Version(1, 16, name, number).head;
}

Catalogue empty_catalogue() { return Catalogue(crypto::public_key(assemble::testing::kPublisherKey)); }

TEST(Catalogue, VerifiesOnlyThePublishersHeadsAndKnowsThoseThatItHasHeard) {
  Catalogue catalogue = empty_catalogue();
  const bundle::SignedHead head = head_of("maps", 1);
  Bytes forged = to_bytes(head.bytes());
  forged.back() ^= 1;
  EXPECT_FALSE(catalogue.verify(forged));
  EXPECT_FALSE(Catalogue(crypto::public_key({8})).verify(head.bytes()));
  EXPECT_TRUE(catalogue.verify(head.bytes()).value().is_new);
  catalogue.hear(head);
  EXPECT_FALSE(catalogue.verify(head.bytes()).value().is_new);
}

TEST(Catalogue, KeepsTheNewestHeadOfEachName) {
  Catalogue catalogue = empty_catalogue();
  EXPECT_TRUE(catalogue.hear(head_of("maps", 2)));
  EXPECT_FALSE(catalogue.hear(head_of("maps", 2)));
  EXPECT_FALSE(catalogue.hear(head_of("maps", 1)));
  EXPECT_TRUE(catalogue.hear(head_of("forms", 1)));
  EXPECT_EQ(catalogue.bundles().at("maps").newest->number, 2);
}

TEST(Catalogue, SpeaksForANeighboursVersionOnlyIfItsNumberWasSkipped) {
  const bundle::SignedHead first = head_of("maps", 10);
  const auto after_first = [&](std::uint64_t number) {
    bundle::Head head = *head_of("maps", number);
    head.ancestry = first->ancestry.after(first.id(), {}, {});
    head.unseen_up_to = number - 1;
    head.trials = number - first->number - 1;
    return bundle::SignedHead::sign(head, assemble::testing::kPublisherKey).value();
  };
  Catalogue catalogue = empty_catalogue();
  catalogue.hear(after_first(30));
  catalogue.hear(first);
  EXPECT_TRUE(catalogue.take_rivalries().empty());
  catalogue.hear(after_first(20));
  EXPECT_EQ(catalogue.take_rivalries().size(), 1);
}

TEST(Catalogue, NeverUsesASlotAgainEvenForTheSameVersion) {
  Catalogue catalogue = empty_catalogue();
  const bundle::SignedHead head = head_of("maps", 1);
  const wire::Slot first = catalogue.open(head, true);
  EXPECT_TRUE(catalogue.set_stage(first, wire::Stage::indexed));
  EXPECT_FALSE(catalogue.set_stage(first, wire::Stage::indexed));
  catalogue.close(first);
  EXPECT_EQ(catalogue.find(head.id()), nullptr);
  EXPECT_EQ(catalogue.target_of("maps"), nullptr);

  const wire::Slot second = catalogue.open(head, true);
  EXPECT_NE(second, first);
  EXPECT_EQ(catalogue.target_of("maps")->slot, second);
  EXPECT_EQ(catalogue.find(head.id())->stage, wire::Stage::head);
}

}  // namespace
}  // namespace kestrel::catalogue
