// Whether a publication was replaced by a publisher who knew of it, or ignored.
#include "store/records/publications.hpp"
#include "store/records/state_folder.hpp"
#include "tests/publish/office.hpp"

namespace kestrel::publish {
namespace {

class Publishers : public Office, private RunningPeer {
 protected:
  // Signs new content on that machine, whose peer has heard of that head.
  bundle::SignedHead sign(const std::string& state, std::optional<bundle::SignedHead> heard = {},
                          std::optional<std::uint64_t> number = {}) {
    disk.put("/note", noise(100, ++notes_));
    heard_ = std::move(heard);
    PublishRequest next = request("/note");
    next.state = state;
    next.number = number;
    next.peer = this;
    next.salt = ++salt_;
    return must(publish(disk, next)).signed_head.value();
  }
  records::Publication last(const std::string& state) { return records::read_publication(disk, state, "kit").value(); }
  // Publishes the last content once more. With `passed_on`, the peers of all machines hear of that.
  void repeat(const std::string& state, bool passed_on) {
    heard_.reset();
    passed_on_ = passed_on;
    PublishRequest same = request("/note");
    same.state = state;
    same.peer = this;
    same.salt = ++salt_;
    ASSERT_TRUE(must(publish(disk, same)).unchanged);
  }

 private:
  std::vector<bundle::SignedHead> heads(const std::string& /*name*/) override {
    return heard_ ? std::vector{*heard_} : std::vector<bundle::SignedHead>{};
  }
  std::vector<bundle::Repeat> exchange(const std::string& name, std::span<const bundle::Repeat> own) override {
    if (passed_on_ && !own.empty()) repeats_.add(own.front());
    return repeats_.of(name);
  }
  Status serve_from(const bundle::SignedHead& /*head*/, const std::string& /*top*/) override { return {}; }

  std::optional<bundle::SignedHead> heard_;
  int notes_ = 0;
  std::uint64_t salt_ = 0;
  bundle::Repeats repeats_;
  bool passed_on_ = false;
};

TEST_F(Publishers, OneFromARestoredDiskIsIgnoredHoweverFarTheFleetIsAhead) {
  const bundle::SignedHead first = sign("/office");
  sign("/restored", first);
  EXPECT_TRUE(last("/restored").ignored_for(sign("/office", {}, 5)));
  for (std::size_t i = 0; i < 2 * bundle::kAncestorsMax; ++i) {
    const bundle::SignedHead fleets = must(bundle::SignedHead::parse(sign("/office").bytes(), publisher));
    EXPECT_TRUE(last("/restored").ignored_for(fleets)) << fleets->number;
  }
}

TEST_F(Publishers, OneIsReplacedByAPublisherWhoHadItHoweverManyVersionsFollow) {
  bundle::SignedHead fleets = sign("/office");
  for (std::size_t i = 0; i < 4 * bundle::kAncestorsMax; ++i) {
    const std::string camp = i % 3 == 0 ? "/north" : "/south";
    fleets = must(bundle::SignedHead::parse(sign(camp, fleets).bytes(), publisher));
    repeat(camp, false);
    EXPECT_FALSE(last("/office").ignored_for(fleets)) << fleets->number;
  }
  EXPECT_LE(fleets->ancestry.handovers.size(), 2);
}

TEST_F(Publishers, AColleagueWhoRepeatsEachVersionTakesOnePlace) {
  bundle::SignedHead fleets = sign("/north", sign("/office"));
  for (std::size_t i = 0; i < 2 * bundle::kHandoversMax; ++i) {
    const bool heard = i % 3 != 1;
    const bundle::Index index = must(records::read_index(disk, "/north", fleets));
    must(records::record_publication(disk, "/south", publisher, fleets, index, "/note"));
    repeat("/south", heard);
    fleets = sign("/north", fleets);
    EXPECT_EQ(last("/south").ignored_for(fleets), !heard) << fleets->number;
    EXPECT_FALSE(last("/office").ignored_for(fleets)) << fleets->number;
  }
  EXPECT_EQ(fleets->ancestry.handovers.size(), 2);
}

TEST_F(Publishers, RepeatsThatABackupBringsBackYieldToTheirOwnMachinesNextVersions) {
  sign("/office");
  std::vector<records::Publication> backups;
  for (std::size_t i = 0; i <= bundle::kOutdatedMax; ++i) {
    repeat("/office", i % 2 == 0);
    backups.push_back(last("/office"));
  }
  records::Publication made_after_a_restore = backups.back();
  ++made_after_a_restore.salt;
  for (int i = 0; i < 3; ++i) {
    const bundle::SignedHead next = must(bundle::SignedHead::parse(sign("/office").bytes(), publisher));
    for (const records::Publication& backup : std::span(backups).subspan(1)) EXPECT_FALSE(backup.ignored_for(next));
    EXPECT_TRUE(made_after_a_restore.ignored_for(next));
    EXPECT_TRUE(next->ancestry.handovers.empty());
  }
}

TEST_F(Publishers, TheLongestHeadFits) {
  bundle::Head head = *sign("/office");
  head.name.assign(bundle::kBundleNameBytesMax, 'x');
  head.unseen_up_to = head.floor = head.number = std::uint64_t{1} << 52;
  head.total_bytes = bundle::kBundleBytesMax / 4;
  head.segment_count = bundle::kSegmentsMax;
  head.is_private = true;
  head.salt = UINT64_MAX;
  head.ancestry.marks.resize(bundle::kAncestorsMax);
  head.ancestry.handovers.resize(bundle::kHandoversMax);
  head.ancestry.outdated.resize(bundle::kOutdatedMax);
  EXPECT_TRUE(bundle::SignedHead::parse(must(bundle::SignedHead::sign(head, key)).bytes(), publisher));
}

TEST_F(Publishers, OneThatABlankPublisherPassedIsIgnored) {
  sign("/office");
  sign("/spare", {}, 7);
  EXPECT_TRUE(last("/office").ignored_for(sign("/spare")));
}

TEST_F(Publishers, ARepeatYieldsOnlyToAHeadWhoseSignerHadHeardOfIt) {
  const bundle::SignedHead first = sign("/office");
  repeat("/office", false);
  const records::Publication unheard = last("/office");
  repeat("/office", true);
  const records::Publication heard = last("/office");
  repeat("/office", false);
  bundle::SignedHead next = sign("/north", first);
  EXPECT_TRUE(unheard.ignored_for(next));
  EXPECT_TRUE(last("/office").ignored_for(next));
  for (std::size_t i = 0; i < 2 * bundle::kAncestorsMax; ++i, next = sign("/north")) {
    EXPECT_FALSE(heard.ignored_for(next));
  }
}

TEST_F(Publishers, ARepeatThatWasHeardEarlierCountsButNotForARivalOfItsVersion) {
  const bundle::SignedHead rival = sign("/spare"), first = sign("/office");
  repeat("/office", false);
  for (const char* state : {"/north", "/south"}) {
    must(records::note_heard(disk, state, "kit", std::array{last("/office").repeat().value()}));
  }
  EXPECT_FALSE(last("/office").ignored_for(sign("/north", first)));
  EXPECT_TRUE(last("/office").ignored_for(sign("/south", rival)));
}

TEST_F(Publishers, AnyFlippedBitInTheRecordPreventsAGo) {
  const bundle::SignedHead own = sign("/office");
  const std::string path = records::publication_path("/office", "kit");
  const Bytes sound = must(disk::read_file(disk, path, 1000));
  for (std::size_t bit = 0; bit < 8 * sound.size(); ++bit) {
    Bytes flipped = sound;
    flipped[bit / 8] ^= 1U << bit % 8;
    disk.put(path, flipped);
    EXPECT_TRUE(records::read_publications(disk, "/office", publisher).at(0).ignored_for(own)) << bit;
  }
}

TEST_F(Publishers, ARecordOfTheFirstFormatStillCounts) {
  const bundle::SignedHead own = sign("/office");
  Bytes record = to_bytes(as_bytes("kestrel publication 1\n"));
  Writer out(record);
  out.raw(publisher);
  out.sized(as_bytes("kit"));
  out.varint(1);
  out.varint(own->total_bytes);
  out.raw(own.id());
  out.raw(own->root.hash);
  out.u8(0);
  disk.put(records::publication_path("/office", "kit"), record);
  const bundle::SignedHead stranger = sign("/spare", {}, 7);
  EXPECT_FALSE(last("/office").ignored_for(own));
  EXPECT_TRUE(last("/office").ignored_for(stranger));
  must(records::note_replaced(disk, "/office", last("/office")));
  EXPECT_FALSE(last("/office").ignored_for(stranger));
}

TEST_F(Publishers, OneThatCannotBeRecordedLeavesTheLastInForce) {
  const bundle::SignedHead own = sign("/office");
  const auto failing = records::Publication::of(publisher, sign("/spare", own));
  EXPECT_FALSE(records::note_publication(disk, "/office", failing, [&]() -> Status {
    EXPECT_EQ(last("/office").id, own.id());
    return failure(Error::Kind::no_space, "the disk is full");
  }));
  EXPECT_EQ(last("/office").id, own.id());
}

TEST_F(Publishers, ABlankOneDoesNotEmptyTheFleetsCopies) {
  PublishRequest unmounted = request("/in/empty");
  const bundle::SignedHead empty = must(publish(disk, unmounted)).signed_head.value();
  for (int i = 0; i < 20; ++i) EXPECT_TRUE(sign(fmt::format("/office{}", i)).supersedes(empty));
  unmounted.state = "/spare";
  unmounted.number = 2;
  EXPECT_THAT(publish(disk, unmounted), FailsWith("holds no files"));
  unmounted.allow_shrink = true;
  EXPECT_TRUE(publish(disk, unmounted));
}

}  // namespace
}  // namespace kestrel::publish
