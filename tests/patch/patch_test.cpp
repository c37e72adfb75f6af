// Patches give the signed segments, cost about what changed, and lose only what a damaged base touches.
#include <set>

#include "patch/applier.hpp"
#include "patch/frame.hpp"
#include "patch/make.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::patch {
namespace {

using bundle::must;
using bundle::noise;
using bundle::records;

ReadAt reader_of(const Bytes& bytes) {
  return [&bytes](std::uint64_t offset, ByteSpan out) -> Status {
    std::ranges::copy(ByteView(bytes).subspan(offset, out.size()), out.begin());
    return {};
  };
}

struct Stream {
  explicit Stream(Bytes content) : bytes(std::move(content)) {
    sim::MemoryDisk disk;
    disk.put("/file", bytes);
    index = must(bundle::build_version(disk, "/file", {.segment_groups = 2})).index;
  }
  Bytes bytes;
  bundle::Index index;
};

struct Patch {
  Patch(const Stream& base, const Stream& target, Effort effort = {.level = 3}) {
    const auto append = [&](ByteView more) { return Writer(records).raw(more), Status{}; };
    const Table made = must(make_patch({base.index, reader_of(base.bytes)}, {target.index, reader_of(target.bytes)},
                                       {.effort = effort, .parallel = bundle::on_three_threads, .write = append}));
    table = must(Table::parse(must(made.encode())));
  }
  Bytes records;
  Table table;
};

Bitmap all_of(const Stream& stream) {
  Bitmap all(stream.index.segments.size());
  all.set_range(0, all.size(), true);
  return all;
}

RangeSet all_but(const Bytes& bytes, Range hole = {}) {
  RangeSet set;
  set.add({0, hole.offset});
  set.add(Range::between(hole.end(), bytes.size()));
  return set;
}

// The segments that come out. The records arrive in a random order.
Bitmap apply(const Bytes& base, const std::vector<const Patch*>& chain, const Stream& target) {
  std::vector<Link> links;
  std::vector<Applier::Patch> patches;
  std::set<std::pair<const Patch*, std::uint64_t>> arrived;
  std::vector<std::pair<const Patch*, std::uint64_t>> coming;
  for (const Patch* patch : chain) {
    links.push_back({&patch->table});
    patches.push_back({&patch->table, reader_of(patch->records), [&, patch](const Range& range) {
                         return arrived.contains({patch, range.offset});
                       }});
    for (const Part& part : patch->table.parts) coming.emplace_back(patch, part.record.offset);
  }
  EXPECT_TRUE(fits(links, base.size(), target.bytes.size()));
  sim::MemoryDisk disk;
  const auto scratch = must(disk.open("/scratch", disk::Access::create));
  Applier applier(patches, plan(links, all_but(base), target.index, all_of(target)), reader_of(base), target.index,
                  scratch.get());
  Bitmap made(target.index.segments.size());
  for (Random random(1); !applier.done();) {
    if (const auto step = applier.step()) {
      for (const Applier::Made& one : *step) {
        EXPECT_TRUE(target.index.segments[one.segment].plain.matches(*one.plain));
        EXPECT_TRUE(made.set(one.segment));
      }
    } else if (!applier.done()) {
      std::swap(coming.at(random.below(std::max<std::size_t>(coming.size(), 1))), coming.back());
      arrived.insert(coming.back());
      coming.pop_back();
    }
  }
  return made;
}

Bytes sprinkled(Bytes bytes, std::size_t every, std::uint64_t seed) {
  Random random(seed);
  for (std::size_t at = random.below(every); at < bytes.size(); at += 1 + random.below(2 * every)) ++bytes[at];
  return bytes;
}

// With zlib's header, and without its checksum.
Bytes deflated(ByteView plain, std::uint8_t setting = 0) {
  Bytes member{0x78, 0x9c};
  Deflater(setting).write(plain, true, member);
  return member;
}

Bytes tiles(std::size_t edited_every, std::uint8_t setting = 0) {
  Bytes all;
  for (std::size_t i = 0; i < 120; ++i) {
    const Bytes tile = records(2000 + i * 400, i);
    Writer(all).raw(deflated(edited_every != 0 && i % edited_every == 0 ? sprinkled(tile, 1500, i) : tile, setting));
  }
  return all;
}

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
