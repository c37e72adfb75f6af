// A store's side of a patch: what it keeps of one, and when it lets the version's own segments come.
#include "store/records/patch_folder.hpp"
#include "store/records/state_folder.hpp"
#include "store/store.hpp"
#include "tests/publish/office.hpp"

namespace kestrel {
namespace {

// The laptop has version 1, and has heard of version 2 and its patch. Their pages are given when they are wanted.
class SavedPatch : public Office, store::Outputs {
 protected:
  SavedPatch() {
    publish_with_snapshot();
    must(to_stick());
    must(from_stick());
    for (std::uint64_t at = 0; at < 490'000; at += 200) disk.edit("/in/maps/north", at, noise(20, at));
    second = publish_with_snapshot().signed_head;
    patch = records::read_patch_indexes(disk, "/office", "kit", publisher).at(0);
    pages = must(records::read_index(disk, "/office", *second)).pages;
    pages.insert(patch->index.pages.begin(), patch->index.pages.end());
    start();
    submit(store::Adopt{*second});
  }

  void start() {
    notices.clear();
    store = must(store::Store::open(disk, {.state = "/laptop", .out = "/out", .publisher = publisher}, *this));
    run();
  }
  void submit(store::Request request) { store->submit(std::move(request)), run(); }
  void run() {
    for (const Time end = now + 2s; now < end; now += 5ms) {
      for (const store::Lane lane : store::kLanes) store->step(lane, now);
      for (store::Request& answer : std::exchange(answers, {})) store->submit(std::move(answer));
      disk.advance_clock(5ms);
    }
  }
  void notify(store::Notice notice) override {
    if (const auto* wanted = std::get_if<store::PagesWanted>(&notice)) {
      for (const store::WantedPage& page : wanted->pages) {
        if (pages.contains(page.blob))
          answers.emplace_back(store::PutPage{wanted->version, page.blob, pages.at(page.blob)});
      }
    }
    notices.push_back(std::move(notice));
  }
  void wake(store::Lane /*lane*/) override {}

  template <class Notice>
  std::optional<Notice> last(const bundle::SignedHead& head) const {
    std::optional<Notice> found;
    for (const store::Notice& notice : notices) {
      if (const auto* one = std::get_if<Notice>(&notice); one != nullptr && one->version == head.id()) found = *one;
    }
    return found;
  }

  std::optional<bundle::SignedHead> second;
  std::optional<records::PatchIndex> patch;
  bundle::Pages pages;
  Time now{};
  std::vector<store::Notice> notices;
  std::vector<store::Request> answers;
  std::unique_ptr<store::Store> store;
};

TEST_F(SavedPatch, ItsPacketsOutliveAPowerCutAndAreNeverTheVersions) {
  submit(store::HearPatch{patch->head});
  const auto layout = code::Layout::of(patch->head->geometry, patch->index.segments[0].blob.bytes);
  const code::Packet packet{0, noise(layout->members(0).size(), 1), noise(layout->symbol_bytes(), 2)};
  submit(store::SavePackets{patch->head.id(), 0, {packet}});
  disk.cut_power(0);
  store.reset();
  disk.restart();
  start();
  EXPECT_TRUE(last<store::Deferred>(*second).value().deferred);
  EXPECT_TRUE(last<store::Planned>(patch->head).value().saved.test(0));
  EXPECT_EQ(last<store::Planned>(*second).value().saved.count(), 0);
  submit(store::Recall{patch->head.id(), 0});
  EXPECT_EQ(last<store::Recalled>(patch->head).value().packets.at(0).payload, packet.payload);
}

TEST_F(SavedPatch, OneThatCannotBeHadLetsTheSegmentsCome) {
  submit(store::HearPatch{patch->head});
  EXPECT_TRUE(last<store::Deferred>(*second).value().deferred);
  submit(store::ForgoPatches{second->id()});
  EXPECT_FALSE(last<store::Deferred>(*second).value().deferred);
  EXPECT_TRUE(last<store::Planned>(patch->head).value().local.all());
}

TEST_F(SavedPatch, OneThatComesWhenMostSegmentsAreOnTheirWayIsLeftAlone) {
  submit(store::HearPatch{patch->head, 500'000});
  EXPECT_FALSE(last<store::Deferred>(*second).value().deferred);
  EXPECT_FALSE(last<store::Planned>(patch->head));
}

TEST_F(SavedPatch, ItGoesWhenTheDiskFills) {
  submit(store::HearPatch{patch->head});
  EXPECT_THAT(disk.files("/laptop/patches"), testing::Not(testing::IsEmpty()));
  disk.options().capacity_bytes = disk.snapshot().used_bytes();
  for (int i = 0; i < 10; ++i) run();
  EXPECT_TRUE(last<store::Closed>(patch->head));
  EXPECT_THAT(disk.files("/laptop/patches"), testing::IsEmpty());
  EXPECT_FALSE(last<store::Deferred>(*second).value().deferred);
}

}  // namespace
}  // namespace kestrel
