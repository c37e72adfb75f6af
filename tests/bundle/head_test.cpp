#include "tests/bundle/samples.hpp"

namespace kestrel::bundle {
namespace {

const crypto::Secret kKey{1};
const Head kHead{.name = "maps", .number = 7, .total_bytes = 5000, .segment_count = 1, .root = {{9}, 80}};

TEST(SignedHead, ParsesWhatWasSigned) {
  const SignedHead made = must(SignedHead::sign(kHead, kKey));
  const SignedHead parsed = must(SignedHead::parse(made.bytes(), crypto::public_key(kKey)));
  EXPECT_EQ(parsed.id(), made.id());
  EXPECT_EQ(std::tie(parsed->name, parsed->number, parsed->total_bytes, parsed->geometry, parsed->root),
            std::tie(kHead.name, kHead.number, kHead.total_bytes, kHead.geometry, kHead.root));
}

// A head as another release might sign it.
Bytes signed_with(std::uint8_t format, const Bytes& fields, const Head& head = kHead) {
  Bytes bytes = to_bytes(must(SignedHead::sign(head, kKey)).bytes());
  bytes.resize(bytes.size() - sizeof(crypto::Signature));
  bytes[4] = format;
  Writer(bytes).raw(fields);
  Writer(bytes).raw(crypto::sign(kKey, bytes));
  return bytes;
}

TEST(SignedHead, CarriesItsTaggedFields) {
  const Head head{
      .name = "maps", .number = 300, .root = {{9}, 80}, .floor = 300, .withdrawn = true, .is_private = true};
  const SignedHead parsed =
      must(SignedHead::parse(must(SignedHead::sign(head, kKey)).bytes(), crypto::public_key(kKey)));
  EXPECT_EQ(std::tie(parsed->floor, parsed->withdrawn, parsed->is_private), std::make_tuple(300, true, true));
  Head contradictory = kHead;
  contradictory.floor = kHead.number + 1;
  EXPECT_THAT(SignedHead::sign(contradictory, kKey), FailsWith("contradict"));
}

TEST(SignedHead, CarriesAPatchAndAPriorityAmongTheOlderFields) {
  Head head = kHead;
  head.unseen_up_to = 4, head.salt = 5, head.priority = 6;
  head.patch = {.target = {1}, .base = {2}, .table_bytes = 30, .spared_bytes = 9000};
  const SignedHead parsed =
      must(SignedHead::parse(must(SignedHead::sign(head, kKey)).bytes(), crypto::public_key(kKey)));
  EXPECT_EQ(std::tie(parsed->unseen_up_to, parsed->salt, parsed->priority), std::make_tuple(4, 5, 6));
  const auto fields = [](const PatchHead& it) { return std::tie(it.target, it.base, it.table_bytes, it.spared_bytes); };
  EXPECT_EQ(fields(parsed->patch.value()), fields(*head.patch));
  head.patch->table_bytes = head.total_bytes + 1;
  EXPECT_THAT(SignedHead::sign(head, kKey), FailsWith("contradict"));
  EXPECT_TRUE(SignedHead::has_later_format(signed_with(2, {7, 1, 2}))) << "a kind that is not known yet";
}

TEST(SignedHead, TakesBackTheContentsThatItNamesByNumbers) {
  const auto parsed = [](const Head& head, const Bytes& fields) {
    return must(SignedHead::parse(signed_with(2, fields, head), crypto::public_key(kKey)));
  };
  const SignedHead rollback = parsed(kHead, {22, 1, 5, 26, 1, 3});
  EXPECT_TRUE(rollback->takes_back({.root = {{3}}}));
  EXPECT_FALSE(rollback->takes_back({.root = {{4}}}));

  const Head withdrawal{.name = "maps", .number = 7, .root = {{9}, 80}, .floor = 7, .withdrawn = true};
  EXPECT_THAT(parsed(withdrawal, {26, 1, 3, 28, 4, 7, 0, 4, 0})->earlier_contents,
              testing::ElementsAre(Ancestry::Mark{3}, Ancestry::Mark{4}));
}

TEST(SignedHead, ReadsFormat1AndSkipsOnlyFieldsThatMayBeSkipped) {
  const crypto::PublicKey publisher = crypto::public_key(kKey);
  EXPECT_EQ(must(SignedHead::parse(signed_with(1, {}), publisher))->number, kHead.number);
  EXPECT_FALSE(SignedHead::parse(signed_with(1, {5, 0}), publisher));
  EXPECT_TRUE(must(SignedHead::parse(signed_with(2, {4, 2, 7, 7, 5, 0}), publisher))->is_private);
  EXPECT_FALSE(SignedHead::parse(signed_with(2, {5, 0, 4, 0}), publisher)) << "tags must rise";
  for (const Bytes& later : {signed_with(2, {99, 0}), signed_with(3, {})}) {
    EXPECT_THAT(SignedHead::parse(later, publisher), FailsWith("upgrade"));
    EXPECT_TRUE(SignedHead::has_later_format(later));
  }
}

TEST(SignedHead, RefusesAnyChangedBitAnyOtherLengthAndAnotherKey) {
  const Bytes bytes = to_bytes(must(SignedHead::sign(kHead, kKey)).bytes());
  const crypto::PublicKey publisher = crypto::public_key(kKey);
  for (std::size_t bit = 0; bit < bytes.size() * 8; ++bit) {
    Bytes changed = bytes;
    changed[bit / 8] ^= 1 << (bit % 8);
    EXPECT_FALSE(SignedHead::parse(changed, publisher)) << bit;
  }
  for (std::size_t n = 0; n < bytes.size(); ++n) EXPECT_FALSE(SignedHead::parse(ByteView(bytes).first(n), publisher));
  EXPECT_FALSE(SignedHead::parse(inserted(bytes, bytes.size(), Bytes{0}), publisher));
  EXPECT_THAT(SignedHead::parse(bytes, crypto::public_key({2})), FailsWith("not signed by the publisher"));
}

TEST(SignedHead, RefusesNamesThatAreNotPlainFileNames) {
  for (const std::string name : {"", "..", ".maps", "-rf", "a/b", "a b", "a\n", "<b>"}) {
    Head head = kHead;
    head.name = name;
    EXPECT_THAT(SignedHead::sign(head, kKey), FailsWith("cannot name a bundle")) << name;
  }
  EXPECT_TRUE(check_bundle_name("Maps_2027-v1.tar"));
  EXPECT_FALSE(check_bundle_name(std::string(kBundleNameBytesMax + 1, 'a')));
}

TEST(SignedHead, TakesATerabyteAndRefusesSizesPastItsLimits) {
  Head head = kHead;
  head.total_bytes = std::uint64_t{1} << 40;
  head.segment_count = head.total_bytes / segment_target(head.total_bytes, {}, 0);
  EXPECT_TRUE(SignedHead::sign(head, kKey));
  head.segment_count = 10;
  EXPECT_THAT(SignedHead::sign(head, kKey), FailsWith("contradict"));
  head.total_bytes = kBundleBytesMax + 1;
  EXPECT_THAT(SignedHead::sign(head, kKey), FailsWith("at most"));
}

TEST(BlobRef, MatchesByItsWholeOrShortHashAndItsLength) {
  const Bytes blob = noise(100, 1);
  for (BlobRef ref : {BlobRef::of(blob), BlobRef::short_of(blob)}) {
    EXPECT_TRUE(ref.matches(blob));
    EXPECT_FALSE(ref.matches(noise(100, 2)));
    ref.hash.back() ^= 1;
    EXPECT_FALSE(ref.matches(blob));
  }
  EXPECT_FALSE((BlobRef{{}, 100}.matches(blob)));
}

}  // namespace
}  // namespace kestrel::bundle
