// A sync that has failed may have dropped its folder's new names for good. A peer that is started just then cannot
// know.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::IsEmpty;

constexpr std::uint64_t kDraws = 8;  // of the names that a failed sync drops
constexpr std::uint64_t kInodes = 10'000;
#ifdef NDEBUG
constexpr std::uint64_t kStride = 1;
#else
constexpr std::uint64_t kStride = 11;  // sanitizers make each run many times dearer
#endif

struct Scene {
  const char* name;
  bool lone, is_update;
  bool fills = false;  // the disk is full at the restart
  bool exchanges = true;
};

void PrintTo(const Scene& scene, std::ostream* out) { *out << scene.name; }  // NOLINT(readability-identifier-naming)

const Release& version(bool lone, std::uint64_t number) {
  static const std::array releases{
      Release::make({{"a/one", noise(90'000, 1)}, {"b/deep/two", noise(90'000, 2)}, {"shared", noise(9000, 3)}}, 1),
      Release::make({{"a/one", noise(90'000, 4)}, {"c/deep/two", noise(90'000, 5)}, {"shared", noise(9000, 3)}}, 2),
      Release::make({{"", noise(150'000, 6)}}, 1), Release::make({{"", noise(150'000, 7)}}, 2)};
  return releases.at((lone ? 2 : 0) + number - 1);
}

class FailedSync : public testing::TestWithParam<Scene> {
 protected:
  // Fails the change at `place`, and kills the peer before its next call. Returns its path, unless there are fewer.
  static std::optional<std::string> fail_and_kill(Peer& peer, const Release& goal, std::uint64_t place) {
    std::string last;
    peer.disk.before_each_call([&](const std::string& path) {
      if (peer.disk.counts().failed_changes == 0) last = path;
      if (peer.disk.counts().failed_changes > 0 && peer.disk.running()) peer.disk.kill();
    });
    peer.disk.fail_after(place);
    peer.offer(goal);
    peer.puts_left = 2;  // so that some names are on record before the others
    peer.run(3s);
    peer.puts_left = SIZE_MAX;
    peer.run(3s);
    peer.disk.before_each_call({});
    return peer.disk.counts().failed_changes > 0 ? std::optional(last) : std::nullopt;
  }

  static void start_on_a_full_disk(Peer& peer) {
    sim::MemoryDisk::Options& options = peer.disk.options();
    options.inodes_max -= must(peer.disk.outside().space("/")).inodes;
    const Status started = peer.start();
    if (started) peer.run(2s);
    options.inodes_max = kInodes;
    if (!started) must(peer.start());
  }
};

TEST_P(FailedSync, AndARestartLoseNothingThatIsReportedAfterwardsInAPowerCut) {
  const Release& goal = version(GetParam().lone, GetParam().is_update ? 2 : 1);
  std::uint64_t seed = 0;
  for (;; seed += kStride) {
    Peer peer(seed);
    peer.disk.options().inodes_max = kInodes;
    peer.disk.options().loses_names = true;
    peer.disk.options().whole_syncs = false;
    peer.disk.options().exchanges = GetParam().exchanges;
    must(peer.start());
    if (GetParam().is_update) {
      peer.offer(version(GetParam().lone, 1));
      ASSERT_TRUE(peer.complete(version(GetParam().lone, 1)));
      peer.run(1s);
    }
    const std::optional<std::string> failed = fail_and_kill(peer, goal, seed / kDraws);
    if (!failed) break;
    SCOPED_TRACE(fmt::format("at change {}, of {}, with seed {}", seed / kDraws, *failed, seed));
    if (GetParam().fills) start_on_a_full_disk(peer);
    if (!GetParam().fills) must(peer.start());
    ASSERT_TRUE(peer.complete(goal));
    peer.disk.cut_power(0);
    EXPECT_TRUE(list_tree(peer.disk, top_of(peer.disk, "/out/maps")) == goal.listing);
    peer.puts_left = 0;
    must(peer.start());
    EXPECT_TRUE(peer.complete(goal, 10s));
    EXPECT_THAT(peer.discards, IsEmpty());
  }
  EXPECT_GT(seed / kDraws, 15);
}

TEST(FailedSyncs, CostAStartNoChangeForEachStagedFile) {
  constexpr std::uint64_t kFiles = 2000;
  Files files;
  for (std::uint64_t at = 0; at < kFiles; ++at) files[fmt::format("{}/{}", at % 10, at)] = noise(1000, at);
  const Release release = Release::make(files);
  Peer peer;
  must(peer.start());
  peer.puts_left = 1;
  peer.offer(release);
  peer.run(5s);
  const std::uint64_t before = peer.disk.counts().changes;
  ASSERT_GT(before, kFiles) << "the names have been made";
  must(peer.start());
  peer.run(5s);
  EXPECT_LT(peer.disk.counts().changes - before, kFiles / 2);
  peer.puts_left = SIZE_MAX;
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
}

INSTANTIATE_TEST_SUITE_P(Store, FailedSync,
                         testing::Values(Scene{"FirstInstallOfAFolder", false, false},
                                         Scene{"UpdateOfAFolder", false, true},
                                         Scene{"FirstInstallOfAFile", true, false}, Scene{"UpdateOfAFile", true, true},
                                         Scene{"FirstInstallOnADiskThatFills", true, false, true},
                                         Scene{"UpdateOnADiskThatFills", true, true, true},
                                         Scene{"FirstInstallByAPointer", true, false, false, false},
                                         Scene{"UpdateByAPointer", true, true, false, false}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::store
