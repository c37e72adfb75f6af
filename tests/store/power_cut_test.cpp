// A fault at every disk operation of a whole job, one run for each.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

using testing::AnyOf;
using testing::IsEmpty;

enum class Fault {
  power_cut,
  kill_then_power_cut,
  failure_then_power_cut,
  failure_then_late_power_cut,
  two_failures,
  two_without_space,
  two_denials
};

struct Job {
  std::string name;
  const Release& (*from)();  // null for a first install
  const Release& (*to)();
  bool plain_disk = false;  // without reflinks, hard links or exchanges
  bool whole_syncs = true;
};

// More files and more folders than are synced one by one where there is a choice.
const Release& many_files() {
  static const Release release = [] {
    Files files;
    for (std::uint64_t i = 0; i < 40; ++i) files[fmt::format("{}/tile", i)] = noise(2000, i);
    return Release::make(files);
  }();
  return release;
}

void PrintTo(const Job& job, std::ostream* out) { *out << job.name; }  // NOLINT(readability-identifier-naming)

class EveryOperation : public testing::TestWithParam<Job> {
 protected:
  // Returns false once `operation` lies past the end of the job.
  static bool survive(Fault fault, std::uint64_t operation) {
    const Job& job = GetParam();
    const Release& release = job.to();
    Peer peer(operation);
    peer.disk.options().reflinks = peer.disk.options().hard_links = peer.disk.options().exchanges = !job.plain_disk;
    peer.disk.options().whole_syncs = job.whole_syncs;
    must(peer.start());
    Listing before;
    if (job.from != nullptr) {
      peer.offer(job.from());
      EXPECT_TRUE(peer.complete(job.from()));
      before = job.from().listing;
      if (before.size() > 1) peer.disk.put("/out/maps/a/notes", as_bytes("mine"));
      before = list_tree(peer.disk, "/out/maps");
    }
    peer.offer(release);
    const bool two = fault >= Fault::two_failures;
    if (!(two ? strike_twice(peer, release, fault, operation) : strike(peer, release, fault, operation))) return false;

    const Listing found = list_tree(peer.disk, "/out/maps");
    if (!job.plain_disk || !found.empty()) {
      EXPECT_THAT(found, AnyOf(before, release.listing));
    }
    if (peer.completions > (job.from != nullptr ? 1 : 0)) {
      EXPECT_EQ(found, release.listing);
    }
    must(peer.start());
    EXPECT_TRUE(peer.complete(release));
    peer.run(1s);
    EXPECT_THAT(peer.discards, IsEmpty());
    if (job.from != nullptr) {
      EXPECT_THAT(peer.replaced(), testing::ElementsAre(job.from().listing));
    }
    peer.leave_free(1 << 20);
    peer.run(3s);
    EXPECT_THAT(peer.scraps(), testing::IsEmpty());
    const std::vector<std::string> kept = peer.kept();
    const auto notes = std::ranges::count_if(kept, [](const std::string& path) { return path.ends_with("/a/notes"); });
    EXPECT_EQ(notes, std::ssize(kept));
    EXPECT_EQ(notes, before.contains("a/notes") ? 1 : 0);
    return true;
  }

  static bool strike(Peer& peer, const Release& release, Fault fault, std::uint64_t operation) {
    const std::uint64_t at = peer.disk.counts().changes + operation;
    if (fault == Fault::power_cut) peer.disk.cut_power_after(operation);
    if (fault >= Fault::failure_then_power_cut) peer.disk.fail_after(operation);
    if (fault == Fault::kill_then_power_cut) peer.disk.kill_after(operation);
    // After a failure the peer carries on for a while, and so may report what the failure has undone.
    for (Duration grace = 250ms * (2 + operation % 7); grace > 0s && peer.disk.running();) {
      const bool done = peer.complete(release, 250ms);
      if (done) peer.run(1s);
      if (peer.disk.counts().changes > at) grace -= 250ms;
      if (done && peer.disk.running() && peer.disk.counts().changes <= at) return false;
    }

    if (fault == Fault::kill_then_power_cut) {
      must(peer.start());
      peer.run(250ms * (1 + operation % 5));
    }
    if (fault == Fault::failure_then_late_power_cut) {
      EXPECT_TRUE(peer.complete(release));
    }
    if (peer.disk.running()) peer.disk.cut_power();
    return true;
  }

  // The second failure may hit what undoes the first. The power goes before any later sync can hide that.
  static bool strike_twice(Peer& peer, const Release& release, Fault fault, std::uint64_t operation) {
    const std::uint64_t at = peer.disk.counts().changes + operation;
    const Error::Kind refusal = fault == Fault::two_denials ? Error::Kind::denied : Error::Kind::no_space;
    peer.disk.fail_after(operation, 2, fault == Fault::two_failures ? Error::Kind::io : refusal);
    peer.between_steps = [&, completions = peer.completions, before = list_tree(peer.disk, "/out/maps")] {
      if (!GetParam().plain_disk) {
        EXPECT_THAT(list_tree(peer.disk, "/out/maps"), AnyOf(before, release.listing));
      }
      if (peer.completions > completions && peer.disk.running()) peer.disk.cut_power();
    };
    std::ignore = peer.complete(release);
    peer.between_steps = nullptr;
    EXPECT_FALSE(peer.disk.running());
    return peer.disk.counts().changes > at;
  }

  static void sweep(Fault fault) {
    std::uint64_t operation = 0;
    for (; !HasFailure(); ++operation) {
      SCOPED_TRACE(fmt::format("at operation {}, which is also the seed", operation));
      if (!survive(fault, operation)) break;
    }
    EXPECT_GT(operation, 40);
  }
};

TEST_P(EveryOperation, PowerCut) { sweep(Fault::power_cut); }
TEST_P(EveryOperation, KillThenPowerCut) { sweep(Fault::kill_then_power_cut); }
TEST_P(EveryOperation, FailureThenPowerCut) { sweep(Fault::failure_then_power_cut); }

TEST_P(EveryOperation, FailureThenPowerCutAfterCompleted) { sweep(Fault::failure_then_late_power_cut); }
TEST_P(EveryOperation, TwoFailuresThenPowerCutAtCompleted) { sweep(Fault::two_failures); }
TEST_P(EveryOperation, TwoFailuresForLackOfSpace) { sweep(Fault::two_without_space); }
TEST_P(EveryOperation, TwoFailuresForLackOfPermission) { sweep(Fault::two_denials); }

INSTANTIATE_TEST_SUITE_P(Store, EveryOperation,
                         testing::Values(Job{"NewFolder", nullptr, folder_v1}, Job{"NewFile", nullptr, file_v1},
                                         Job{"FolderUpdate", folder_v1, folder_v2}, Job{"FileUpdate", file_v1, file_v2},
                                         Job{"UpdateOnAPlainDisk", folder_v1, folder_v2, true},
                                         Job{"ManyFilesWithoutWholeSyncs", nullptr, many_files, true, false},
                                         Job{"UpdateWithoutWholeSyncs", folder_v1, folder_v2, true, false}),
                         [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace kestrel::store
