// Whether a publication was replaced by a publisher who knew of it, or ignored.
#include "store/publications.hpp"
#include "tests/release/office.hpp"

namespace kestrel::release {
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
    return must(publish(disk, next)).signed_head.value();
  }
  store::Publication last(const std::string& state) { return store::read_publication(disk, state, "kit").value(); }
  void spread(const std::string& state) { must(store::note_taken(disk, state, last(state))); }

 private:
  std::vector<bundle::SignedHead> heads(const std::string& /*name*/) override {
    return heard_ ? std::vector{*heard_} : std::vector<bundle::SignedHead>{};
  }
  Status serve_from(const bundle::SignedHead& /*head*/, const std::string& /*top*/) override { return {}; }

  std::optional<bundle::SignedHead> heard_;
  int notes_ = 0;
};

TEST_F(Publishers, OneThatALaggingLaptopTookIsIgnoredHoweverFarTheFleetIsAhead) {
  const bundle::SignedHead first = sign("/office");
  sign("/restored", first);
  spread("/restored");
  EXPECT_TRUE(last("/restored").ignored_for(sign("/office", {}, 5)));
  for (std::size_t i = 0; i < 2 * bundle::kAncestorsMax; ++i) {
    const bundle::SignedHead fleets = must(bundle::SignedHead::parse(sign("/office").bytes(), publisher));
    EXPECT_TRUE(last("/restored").ignored_for(fleets)) << fleets->number;
  }
}

TEST_F(Publishers, OneThatNoPeerTookIsReplacedByAPublisherWhoHadIt) {
  bundle::SignedHead fleets = sign("/office");
  for (std::size_t i = 0; i < bundle::kAncestorsMax; ++i) {
    fleets = must(bundle::SignedHead::parse(sign("/camp", fleets).bytes(), publisher));
    EXPECT_FALSE(last("/office").ignored_for(fleets)) << fleets->number;
  }
  fleets = sign("/camp");
  EXPECT_TRUE(last("/office").ignored_for(fleets));
  must(store::note_replaced(disk, "/office", last("/office")));
  EXPECT_FALSE(last("/office").ignored_for(fleets));
}

TEST_F(Publishers, OneThatABlankPublisherPassedIsReplacedOnlyIfItHadSpread) {
  sign("/office");
  sign("/spare", {}, 7);
  const bundle::SignedHead fleets = must(bundle::SignedHead::parse(sign("/spare").bytes(), publisher));
  EXPECT_TRUE(last("/office").ignored_for(fleets));
  spread("/office");
  EXPECT_FALSE(last("/office").ignored_for(fleets));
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
}  // namespace kestrel::release
