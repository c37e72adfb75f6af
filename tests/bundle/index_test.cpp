#include "bundle/listing.hpp"
#include "bundle/names.hpp"
#include "bundle/pages.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::bundle {
namespace {

using testing::ElementsAre;
using Kind = Entry::Kind;

NewEntry folder(std::uint32_t parent, std::string name) { return {.parent = parent, .name = std::move(name)}; }
NewEntry file(std::uint32_t parent, std::string name, std::uint64_t size = 0) {
  return {.kind = Kind::file, .parent = parent, .size = size, .name = std::move(name)};
}
NewEntry link(std::uint32_t parent, std::string name, std::string target) {
  return {.kind = Kind::link, .parent = parent, .name = std::move(name), .target = std::move(target)};
}

Result<Tree> tree_of(const std::vector<NewEntry>& entries) {
  Tree tree;
  KESTREL_TRY(tree.add({}));
  for (const NewEntry& entry : entries) KESTREL_TRY(tree.add(entry));
  return tree;
}

// An index with made-up hashes, so that it can be of any size. File `edited` has one byte more.
Built made_up(std::uint64_t bytes, std::uint32_t files, std::uint32_t edited = UINT32_MAX) {
  Built built;
  Index& index = built.index;
  must(index.tree.add({}));
  for (std::uint32_t i = 0, parent = 0; i < files; ++i) {
    if (i % 100 == 0) {
      parent = index.tree.entries().size();
      must(index.tree.add(folder(0, fmt::format("district-{:07}", i))));
    }
    const std::string name = fmt::format("tile-{:07}-{:x}.png", i, Random::mix(i) >> 32);
    must(index.tree.add(file(parent, name, bytes / files + (i == edited ? 1 : 0))));
  }
  const std::uint64_t total = index.tree.total_bytes();
  const std::uint64_t edit = edited * (bytes / files);
  index.segment_target = segment_target(total, {}, 0);
  for (std::uint64_t at = 0; at < total; at = index.segments.back().end()) {
    const bool changed = at <= edit && edit < at + index.segment_target;
    const Bytes name = noise(8, index.segments.size() * 2 + (changed ? 1 : 0));
    Segment segment{.offset = at, .plain = BlobRef::of(name), .chunk_list = BlobRef::short_of(ByteView(name).first(7))};
    segment.plain.bytes = std::min<std::uint64_t>(index.segment_target + (changed ? 1 : 0), total - at);
    segment.blob = segment.plain;
    segment.chunk_list.bytes = 900;
    const std::vector<Slice> slices = index.tree.slices(at, segment.plain.bytes);
    for (const Slice& slice : slices) segment.slice_checks.push_back(Random::mix(slice.entry));
    segment.seams = seams_between(slices);
    if (slices.size() == 1) segment.slice_checks.clear();
    index.segments.push_back(segment);
  }
  built.head = {.total_bytes = total, .segment_count = static_cast<std::uint32_t>(index.segments.size())};
  built.head.root = must(make_pages(index));
  return built;
}

// Fetches every wanted page at once, as a peer does, and counts the round trips.
int levels(const Built& built) {
  IndexAssembler assembler(built.head);
  int rounds = 0;
  for (; !assembler.wanted().empty(); ++rounds) {
    const std::set<BlobRef> wanted = assembler.wanted();
    for (const BlobRef& page : wanted) {
      EXPECT_LE(page.bytes, kPageBytesMax);
      must(assembler.add(page, built.index.pages.at(page)));
    }
  }
  const Index index = must(assembler.finish());
  EXPECT_TRUE(index.tree == built.index.tree);
  EXPECT_TRUE(index.segments == built.index.segments);
  return rounds;
}

TEST(Tree, MapsAStreamRangeToFilesAndSkipsEmptyOnes) {
  const Tree tree = must(tree_of({folder(0, "a"), file(1, "x", 10), file(0, "a.b"), file(0, "c", 5)}));
  EXPECT_THAT(tree.slices(7, 6), ElementsAre(Slice{2, 7, 0, 3}, Slice{4, 0, 3, 3}));
  EXPECT_THAT(tree.slices(10, 5), ElementsAre(Slice{4, 0, 0, 5}));
  EXPECT_THAT(tree.slices(15, 0), ElementsAre());
  for (std::uint32_t i = 0; i < tree.entries().size(); ++i) EXPECT_EQ(tree.find(tree.path(i)), i);
  EXPECT_EQ(tree.path(2), "a/x");
  EXPECT_EQ(tree.find("a/y"), std::nullopt);
}

TEST(Tree, RefusesNamesThatLeaveTheFolder) {
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "../x", "/etc", "a/b", {"a\0b", 3}, std::string(256, 'x')}) {
    EXPECT_THAT(tree_of({file(0, name)}), FailsWith("not a valid name")) << name;
  }
}

TEST(Tree, RefusesCollisionsAndPathsThroughLinksOrFiles) {
  EXPECT_THAT(tree_of({link(0, "a", "b"), folder(0, "a")}), FailsWith("twice"));
  EXPECT_THAT(tree_of({folder(0, "a"), file(1, "x"), file(0, "a")}), FailsWith("twice"));
  EXPECT_THAT(tree_of({file(0, "a"), file(0, "b"), file(0, "a")}), FailsWith("out of order"));
  EXPECT_THAT(tree_of({folder(0, "a"), folder(0, "b"), file(1, "x")}), FailsWith("away from its folder"));
  EXPECT_THAT(tree_of({link(0, "a", "."), file(1, "x")}), FailsWith("\"a/x\" lies beneath"));
  EXPECT_THAT(tree_of({file(0, "a"), file(1, "x")}), FailsWith("lies beneath"));
  EXPECT_FALSE(Tree().add(link(0, "", "x")));
}

TEST(Tree, RefusesWhatPassesItsLimits) {
  EXPECT_THAT(tree_of({file(0, "a", kBundleBytesMax), file(0, "b", 1)}), FailsWith("at most"));
  EXPECT_THAT(tree_of({file(0, "a", 1), file(0, "b", UINT64_MAX)}), FailsWith("at most"));
  std::vector<NewEntry> deep;
  for (std::uint32_t i = 0; i <= kPathBytesMax / 200; ++i) deep.push_back(folder(i, std::string(200, 'd')));
  EXPECT_THAT(tree_of(deep), FailsWith("shorten it"));
}

TEST(Links, MayDangleOrLoopButNeverLeadOut) {
  for (const char* target : {"x", ".", "./x/", "../x", "./../../a//b", "self"}) {
    EXPECT_TRUE(link_stays_inside(target, 2)) << target;
  }
  for (const char* target : {"", "/", "/etc/passwd", "../../..", "../.././../x", "x/../../../.."}) {
    EXPECT_FALSE(link_stays_inside(target, 2)) << target;
  }
  // Read as text, a/up/.. is a. On a disk it is the folder above the bundle.
  EXPECT_THAT(tree_of({folder(0, "a"), link(1, "up", ".."), link(0, "out", "a/up/..")}),
              FailsWith("\"out\" is a symbolic link"));
}

TEST(Names, AreShownWithoutControlCharactersOrBrokenText) {
  EXPECT_EQ(shown("a\nb\x1b[2J\xff"), R"("a\nb\x1b[2J\xff")");
  EXPECT_EQ(shown("caf\u00e9"), "\"caf\u00e9\"");
}

TEST(Pages, OneFileOf512MiBNeedsOnePage) { EXPECT_EQ(levels(made_up(512 << 20, 1)), 1); }

TEST(Pages, TwelveGigabytesInAHundredThousandFilesNeedTwoLevelsAndAnEditChangesFewPages) {
  const Built before = made_up(12'000'000'000, 100'000), after = made_up(12'000'000'000, 100'000, 54'321);
  EXPECT_EQ(levels(after), 2);
  std::size_t new_bytes = 0;
  for (const auto& [page, bytes] : after.index.pages) new_bytes += before.index.pages.contains(page) ? 0 : page.bytes;
  EXPECT_GT(new_bytes, 0);
  EXPECT_LT(new_bytes, 100'000);
}

TEST(Pages, AMillionFilesNeedThreeLevels) { EXPECT_EQ(levels(made_up(250'000'000'000, 1'000'000)), 3); }

TEST(Pages, SurviveJoiningAndADamagedOneIsMissed) {
  const Built built = made_up(1'000'000'000, 10'000);
  Bytes joined = join_pages(built.index.pages);
  EXPECT_EQ(must(load_index(built.head, split_pages(joined))).segments, built.index.segments);
  joined[joined.size() / 2] ^= 1;
  EXPECT_THAT(load_index(built.head, split_pages(joined)), FailsWith("missing"));
}

TEST(Pages, AFewPagesThatNameEachOtherManyTimesAreRefused) {
  Pages pages;
  Head head;
  Bytes page{1, 0, 'x'};
  for (int level = 0; level < 4; ++level) {
    head.root = BlobRef::of(page);
    pages[head.root] = std::make_shared<const Bytes>(page);
    page = {1, 2};
    Writer out(page);
    for (int i = 0; i < 1000; ++i) out.raw(head.root.hash), out.varint(head.root.bytes);
  }
  EXPECT_THAT(load_index(head, pages), FailsWith("at most"));
}

TEST(Listing, IsRefusedIfCutShortOrAtOddsWithItsHead) {
  const Built built = made_up(1'000'000, 5);
  const Bytes listing = write_listing(built.index);
  ASSERT_TRUE(parse_listing(built.head, listing));
  for (std::size_t n = 0; n < listing.size(); ++n) EXPECT_FALSE(parse_listing(built.head, ByteView(listing).first(n)));
  Head head = built.head;
  ++head.total_bytes;
  EXPECT_FALSE(parse_listing(head, listing));
  head = built.head;
  --head.segment_count;
  EXPECT_FALSE(parse_listing(head, listing));
  head = built.head;
  head.geometry.own = 1;
  EXPECT_FALSE(parse_listing(head, listing));
}

}  // namespace
}  // namespace kestrel::bundle
