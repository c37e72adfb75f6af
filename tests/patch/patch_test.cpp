// Patches give the signed segments, cost about what changed, and lose only what a damaged base touches.
#include "bundle/patch/frame.hpp"
#include "tests/patch/samples.hpp"

namespace kestrel::patch {
namespace {

TEST(Blocks, EveryCodingGivesTheBytesBack) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Random random(seed);
    const Bytes dictionary = seed % 2 == 0 ? noise(random.below(4000), seed) : records(random.below(4000), seed);
    Bytes plain = bundle::inserted(dictionary, random.below(dictionary.size() + 1), noise(random.below(50), seed + 1)),
          block;
    for (std::size_t at = 0; at < plain.size(); at += 1 + random.below(60))
      plain[at] += seed % 3 == 0 ? 200 : random.next();
    Writer out(block);
    write_block(out, plain, dictionary, {.level = 1, .differences = seed % 5 != 0, .prefix = false});
    Reader in(block);
    EXPECT_EQ(read_block(in, dictionary), plain) << seed;
    EXPECT_TRUE(in.done()) << seed;
  }
}

TEST(Blocks, AddressesThatHaveAllMovedAlikeCostNextToNothing) {
  Bytes before, after, block;
  for (Random random(1); before.size() < 400'000;) {
    const auto address = static_cast<std::uint32_t>(random.next());
    const Bytes code = noise(28, random.next());
    Writer(before).raw(code), Writer(before).fixed(address);
    Writer(after).raw(code), Writer(after).fixed(address + 0x8080U);
  }
  Writer out(block);
  write_block(out, after, before, {});
  EXPECT_LT(block.size(), 200);
}

TEST(Patches, CostAboutWhatChangedAndCopyTheRest) {
  const Stream base(noise(3'000'000, 1));
  Bytes edited = sprinkled(to_bytes(ByteView(base.bytes).last(2'000'000)), 1000, 2);
  Writer(edited).raw(ByteView(base.bytes).first(1'000'000));
  const Stream target(edited);
  const Patch patch(base, target);
  EXPECT_LT(patch.records.size(), 2000 * 3);
  EXPECT_TRUE(apply(base.bytes, {&patch}, target).all());
  const Plan whole = plan(std::array{Link{&patch.table}}, all_but(base.bytes), target.index, all_of(target));
  EXPECT_NEAR(whole.spared_bytes, 2'000'000, 100'000);
}

TEST(Patches, MakeAnEditedFileWhoseCopyStaysAsItWas) {
  const Bytes file = noise(1'500'000, 1);
  const Stream base(bundle::inserted(file, 0, file)), target(bundle::inserted(file, 0, sprinkled(file, 50'000, 2)));
  const Patch patch(base, target);
  EXPECT_LT(patch.records.size(), 2000);
  EXPECT_TRUE(apply(base.bytes, {&patch}, target).all());
}

TEST(Patches, LeaveLongRunsOfNewNoiseToTheirSegments) {
  const Stream base(noise(300'000, 1)), target(bundle::inserted(base.bytes, 300'000, noise(9'000'000, 2)));
  const Patch patch(base, target);
  EXPECT_LT(patch.records.size(), 2'000'000);
  EXPECT_FALSE(apply(base.bytes, {&patch}, target).all());
}

TEST(Patches, LookInsideMembersThatZlibCanMakeAgain) {
  for (const std::uint8_t setting : {0, 2, 4}) {
    const Stream base(tiles(0, setting)), target(tiles(3, setting));
    const Patch patch(base, target);
    EXPECT_EQ(patch.table.members.size(), 40);
    EXPECT_LT(patch.records.size() * 20, Patch(base, target, {.level = 3, .members = false}).records.size());
    EXPECT_TRUE(apply(base.bytes, {&patch}, target).all());
  }
}

TEST(Patches, StreamAMemberOfManyBlocksThatStartsInSegmentsWhichAreKept) {
  const Bytes text = records(7'000'000, 1);
  const Stream base(deflated(text, 4)), target(deflated(bundle::inserted(text, 2'000'000, as_bytes("late")), 4));
  const Patch patch(base, target);
  EXPECT_LT(patch.records.size(), 1000);
  EXPECT_TRUE(apply(base.bytes, {&patch}, target).all());
}

TEST(Patches, MakeTheFewBytesAfterAMemberToo) {
  const Bytes text = records(2'000'000, 1);
  Bytes before = deflated(text, 4), after = deflated(sprinkled(text, 100'000, 2), 4);
  Writer(before).raw(noise(8, 1));
  Writer(after).raw(noise(8, 2));
  const Stream base(before), target(after);
  const Patch patch(base, target);
  EXPECT_TRUE(apply(base.bytes, {&patch}, target).all());
}

TEST(Patches, AnotherZlibDoesWithoutTheRecordsThatDeflate) {
  const Stream base(tiles(0)), target(tiles(1));
  Patch patch(base, target);
  ++patch.table.deflater;
  EXPECT_EQ(plan(std::array{Link{&patch.table}}, all_but(base.bytes), target.index, all_of(target)).spared_bytes, 0);
}

TEST(Patches, ADamagedBaseCostsOnlyTheRecordsThatReadItAndThePlanKnowsWhich) {
  const Stream base(noise(6'000'000, 1)), target(sprinkled(base.bytes, 3000, 2));
  const Patch patch(base, target);
  Bytes damaged = base.bytes;
  ++damaged[2'500'000];
  const Bitmap made = apply(damaged, {&patch}, target);
  EXPECT_EQ(made.count(), made.size() - 1);
  const Plan foreseen =
      plan(std::array{Link{&patch.table}}, all_but(damaged, {2'500'000, 1}), target.index, all_of(target));
  EXPECT_FALSE(foreseen.segments.test(made.find(false)));
  EXPECT_GT(foreseen.segments.count(), made.size() / 2);
}

TEST(Patches, ADamagedMemberOrRecordGivesNoWrongSegment) {
  const Stream base(tiles(0)), target(tiles(2));
  Patch patch(base, target);
  const Bitmap made = apply(sprinkled(base.bytes, 400'000, 3), {&patch}, target);
  EXPECT_FALSE(made.all());
  for (std::uint64_t seed = 0; seed < 5; ++seed) {
    patch.records = sprinkled(patch.records, 500, seed);
    EXPECT_FALSE(apply(base.bytes, {&patch}, target).all());
  }
}

TEST(Patches, ThePublishersOwnDamagedCopyIsNeverReliedOn) {
  const Stream base(noise(5'000'000, 1)), target(sprinkled(base.bytes, 3000, 2));
  Stream kept = base;
  ++kept.bytes[2'500'000];
  const Patch patch(kept, target);
  EXPECT_EQ(apply(base.bytes, {&patch}, target),
            plan(std::array{Link{&patch.table}}, all_but(base.bytes), target.index, all_of(target)).segments);
}

TEST(Chains, LeadThroughVersionsThatThePeerNeverHas) {
  Bytes second = tiles(3), third = tiles(2);
  const Bytes extra = records(500'000, 9);
  Writer(second).raw(extra);
  Writer(third).raw(extra);
  const Stream v1(tiles(0)), v2(second), v3(third);
  const Patch one(v1, v2), two(v2, v3);
  EXPECT_TRUE(apply(v1.bytes, {&one, &two}, v3).all());
  EXPECT_TRUE(apply(v1.bytes, {&one, &two}, v3, false).all());
  EXPECT_FALSE(fits(std::array{Link{&two.table}, Link{&one.table}}, v1.bytes.size(), v3.bytes.size()));
}

TEST(Chains, CountNoGainFromAChangeThatALaterPatchMayUndo) {
  const Stream v1(noise(1'000'000, 1)), v2(sprinkled(v1.bytes, 100, 2)), v3(sprinkled(v1.bytes, 50'000, 3));
  const Patch one(v1, v2), two(v2, v3);
  const auto spared = [&](double novelty) {
    return plan(std::array{Link{&one.table}, Link{&two.table, novelty}}, all_but(v1.bytes), v3.index, all_of(v3))
        .spared_bytes;
  };
  EXPECT_LT(spared(0.1), 110'000);
  EXPECT_GT(spared(1), 900'000);
}

TEST(Chains, AreRefusedIfTheirTablesWouldTakeTooMuchMemory) {
  const Table half{.members = std::vector<Member>(kTablesMemoryMax / 64)};
  EXPECT_TRUE(fits(std::vector(2, Link{&half}), 0, 0));
  EXPECT_FALSE(fits(std::vector(3, Link{&half}), 0, 0));
}

TEST(Tables, RefuseWhatPassesALimitOrLeavesTheBase) {
  const auto parses = [](Part part) {
    return Table{.base_bytes = 100, .parts = {std::move(part)}}.encode().has_value();
  };
  EXPECT_TRUE(parses({.kind = Part::Kind::copy, .target = {0, 50}, .from = 50}));
  EXPECT_FALSE(parses({.kind = Part::Kind::copy, .target = {0, 51}, .from = 50}));
  EXPECT_FALSE(parses({.kind = Part::Kind::record, .target = {0, 5}, .record = {0, 5}, .needs = {{90, 11}}}));
  EXPECT_FALSE(parses({.target = {0, bundle::kBundleBytesMax + 1}}));
  Bytes bomb{1};
  Writer out(bomb);
  write_frame(out, Bytes(kTableBytesMax + 1), 1);
  EXPECT_FALSE(Table::parse(bomb));
}

}  // namespace
}  // namespace kestrel::patch
