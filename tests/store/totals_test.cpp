// Totals that have been reported fall only for a reason, and that is announced.
#include "store/records/report.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Two bundles of 2 MB, of which about 1.2 MB and 0.6 MB are here, and another program has taken all the room.
class HalfDone : public testing::Test {
 protected:
  HalfDone() {
    must(peer.start());
    for (const auto& [release, tenths] : {std::pair(&ahead, 6), {&behind, 3}}) {
      peer.puts_left = release->index.segments.size() * tenths / 10;
      peer.offer(*release);
      peer.run(5s);
    }
    peer.leave_free(0);
    peer.puts_left = SIZE_MAX;
    must(peer.start());
  }
  std::uint64_t rest(const Release& release) const { return release.bytes() - peer.progress(release).decoded_bytes; }

  const Release ahead = Release::make({{"", noise(2'000'000, 1)}}, 1, "ahead");
  const Release behind = Release::make({{"", noise(2'000'000, 2)}}, 1, "behind");
  Peer peer;
};

TEST_F(HalfDone, BothKeepWhatTheyHaveAndSayWhyTheyWait) {
  peer.leave_free(rest(ahead) - 200'000);
  peer.run(120s);
  const records::Report report = must(records::read_report(peer.disk.outside(), "/state"));
  ASSERT_EQ(report.bundles.size(), 2);
  for (const records::BundleStatus& bundle : report.bundles)
    EXPECT_THAT(bundle.newest.problem, HasSubstr("Free at least"));
  peer.leave_free(3'000'000);
  EXPECT_TRUE(peer.complete(ahead));
  EXPECT_TRUE(peer.complete(behind));
  EXPECT_THAT(peer.discards, IsEmpty());
}

TEST(Publisher, ItsTotalsDoNotFallForACopyToTheOutputFolder) {
  for (const bool has_run : {true, false}) {
    Peer peer;
    peer.disk.options().reflinks = false;
    peer.publish(folder_v1(), "/source");
    if (has_run) {
      must(peer.start());
      ASSERT_TRUE(peer.complete(folder_v1()));
      peer.stop();
    }
    peer.disk.put("/out/maps/notes", as_bytes("mine"));
    peer.between_steps = [&] {
      const records::Report report = must(records::read_report(peer.disk.outside(), "/state"));
      EXPECT_EQ(report.bundles.at(0).newest.decoded_bytes, folder_v1().bytes());
    };
    peer.leave_free(200'000);
    must(peer.start());
    EXPECT_FALSE(peer.complete(folder_v1(), 3s));
    peer.leave_free(2'000'000);
    must(peer.start());
    ASSERT_TRUE(peer.complete(folder_v1()));
    EXPECT_EQ(list_tree(peer.disk, "/out/maps"), folder_v1().listing);
    EXPECT_THAT(peer.discards, IsEmpty());
  }
}

TEST(Publisher, PublishedFilesThatGoBeforeTheyAreCopiedAreAnnounced) {
  Peer peer;
  peer.disk.options().reflinks = false;
  peer.publish(file_v1(), "/source");
  peer.disk.put("/out/maps", as_bytes("mine"));
  peer.leave_free(200'000);
  must(peer.start());
  peer.run(3s);
  must(peer.disk.outside().remove("/source"));
  peer.leave_free(2'000'000);
  peer.puts_left = 0;
  peer.run(5s);
  EXPECT_EQ(peer.progress(file_v1()).decoded_bytes, 0);
  EXPECT_THAT(peer.discards, testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace kestrel::store
