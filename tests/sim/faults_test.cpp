// The promises under faults, with real payloads and stores. Replay a seed with kestrel-faults --seed N [--only NAME].
#include "bundle/packing.hpp"
#include "sim/faults/seed.hpp"
#include "sim/faults/store_probe.hpp"
#include "sim/must.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

using testing::IsEmpty;

constexpr int kSeedsInBatch = 20;
#ifdef NDEBUG
constexpr int kBatches = 21;
#else
constexpr int kBatches = 4;  // sanitizers make each seed several times dearer
#endif

class MixedFaults : public testing::TestWithParam<int> {};
TEST_P(MixedFaults, KeepThePromises) {
  for (int seed = GetParam(); seed < GetParam() + kSeedsInBatch; ++seed) {
    EXPECT_THAT(run_seed(seed).violations, IsEmpty()) << "seed " << seed;
  }
}
INSTANTIATE_TEST_SUITE_P(FromSeed, MixedFaults, testing::Range(1, kSeedsInBatch* kBatches, kSeedsInBatch),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(FullSize, MixedFaults, testing::Values(kFirstFullSizeSeed), testing::PrintToStringParamName());

// It loses a segment that was found in linked files while the download was planned.
TEST(OnceFailedSeed, KeepsThePromises) { EXPECT_THAT(run_seed(50111).violations, IsEmpty()); }

// These fleets are larger, so a batch has fewer.
constexpr int kChannelSeedsInBatch = 3, kChannelBatches = kBatches / 2;

void expect_promises_kept(int first_seed, const SeedOptions& options, const std::string& situation) {
  int arisen = 0;
  for (int seed = first_seed; seed < first_seed + kChannelSeedsInBatch; ++seed) {
    const SeedOutcome outcome = run_seed(seed, options);
    EXPECT_THAT(outcome.violations, IsEmpty()) << "seed " << seed;
    arisen += outcome.struck.at(situation);
  }
  EXPECT_GT(arisen, 0);
}

auto first_seeds(int batches) { return testing::Range(1, kChannelSeedsInBatch * batches, kChannelSeedsInBatch); }

class FaultsBehindRelays : public testing::TestWithParam<int> {};
TEST_P(FaultsBehindRelays, KeepThePromises) {
  for (int seed = GetParam(); seed < GetParam() + kChannelSeedsInBatch; ++seed)
    EXPECT_THAT(run_seed(seed, {.behind_relays = true}).violations, IsEmpty()) << "seed " << seed;
}
INSTANTIATE_TEST_SUITE_P(FromSeed, FaultsBehindRelays, first_seeds(kBatches), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(FullSize, FaultsBehindRelays, testing::Values(kFirstFullSizeSeed),
                         testing::PrintToStringParamName());

class FaultsOnAChannel : public testing::TestWithParam<int> {};
TEST_P(FaultsOnAChannel, KeepThePromises) { expect_promises_kept(GetParam(), {.on_channel = true}, "casts"); }
INSTANTIATE_TEST_SUITE_P(FromSeed, FaultsOnAChannel, first_seeds(kChannelBatches), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(FullSize, FaultsOnAChannel, testing::Values(kFirstFullSizeSeed),
                         testing::PrintToStringParamName());

class ForgedCasts : public testing::TestWithParam<int> {};
TEST_P(ForgedCasts, CostOnlyTimeAndNobodyHonestIsBlamed) {
  expect_promises_kept(GetParam(), {.only = {"forged_casts"}}, "forged_casts");
}
INSTANTIATE_TEST_SUITE_P(FromSeed, ForgedCasts, first_seeds(kChannelBatches / 2), testing::PrintToStringParamName());

class ForgedOnwardCasts : public testing::TestWithParam<int> {};
TEST_P(ForgedOnwardCasts, CostOnlyTimeAndNobodyHonestIsBlamed) {
  expect_promises_kept(GetParam(), {.only = {"forged_onward_casts"}}, "forged_onward_casts");
}
INSTANTIATE_TEST_SUITE_P(FromSeed, ForgedOnwardCasts, first_seeds((kChannelBatches + 2) / 4),
                         testing::PrintToStringParamName());

class FaultsUnderABroadcast : public testing::TestWithParam<int> {};
TEST_P(FaultsUnderABroadcast, KeepThePromises) { expect_promises_kept(GetParam(), {.broadcast = true}, "broadcasts"); }
INSTANTIATE_TEST_SUITE_P(FromSeed, FaultsUnderABroadcast, first_seeds((kChannelBatches + 2) / 4),
                         testing::PrintToStringParamName());

// Peers choose for themselves whether to cast.
std::vector<std::string> sure_situations() {
  std::vector<std::string> names = situations();
  std::erase_if(names, [](const std::string& name) { return name.ends_with("casts"); });
  return names;
}

class OneSituation : public testing::TestWithParam<std::string> {};
TEST_P(OneSituation, KeepsThePromises) {
  for (int seed = 1; seed <= 4; ++seed) {
    const SeedOutcome outcome = run_seed(seed, {.only = {GetParam()}});
    EXPECT_GT(outcome.struck.at(GetParam()), 0);
    EXPECT_THAT(outcome.violations, IsEmpty()) << "seed " << seed;
  }
}
INSTANTIATE_TEST_SUITE_P(Each, OneSituation, testing::ValuesIn(sure_situations()),
                         [](const auto& test) { return test.param; });

TEST(Seeds, ReplayExactly) {
  std::stringstream first;
  std::stringstream second;
  run_seed(7, {.history = &first});
  run_seed(7, {.history = &second});
  EXPECT_GT(first.str().size(), 1000);
  EXPECT_EQ(first.str(), second.str());
}

Scenario small_fleet(std::uint32_t sources, std::uint32_t peers) {
  Scenario scenario = flat_fleet(sources, peers, 0.5, 0.25);
  scenario.bundle.files = 5;
  scenario.bundle.geometry.own = 8;
  scenario.bundle.geometry.borrowed = 2;
  return scenario;
}

void run_until_share(Trial& trial, std::uint32_t host, double share) {
  ASSERT_TRUE(trial.fleet.run_until(trial.fleet.now() + 1min, [&] { return trial.fleet.host(host).share() >= share; }));
}

// Each run cuts the power one disk call later than the last, until the job ends before the cut.
void cut_power_at_every_call(const Scenario& scenario) {
  std::uint64_t calls = 0;
  for (bool struck = true; struck && !testing::Test::HasFailure(); ++calls) {
    SCOPED_TRACE(calls);
    Trial trial(scenario);
    trial.begin();
    MemoryDisk& disk = trial.storage(1).disk;
    const std::uint64_t cut_at = disk.counts().changes + calls;
    disk.cut_power_after(calls);
    expect_settles(trial);
    trial.fleet.run_for(2s);  // for the old version to be pruned
    expect_settles(trial);
    struck = disk.counts().changes > cut_at;
  }
  EXPECT_GT(calls, 50);
}

TEST(PowerCuts, AtEveryDiskCallOfAFirstInstall) {
  Scenario scenario = small_fleet(1, 1);
  scenario.bundle.bytes = 100'000;
  cut_power_at_every_call(scenario);
}

TEST(PowerCuts, AtEveryDiskCallOfReuseAndTheSwitch) {
  Scenario scenario = small_fleet(1, 1);
  scenario.bundle.bytes = 100'000;
  scenario.bundle.changed_percent = 10;
  cut_power_at_every_call(scenario);
}

TEST(Promise4, APeerThatIsPausedForHoursKeepsEveryPacket) {
  Trial trial(small_fleet(1, 2));
  trial.begin();
  run_until_share(trial, 2, 0.5);
  trial.fleet.apply({.action = Action::pause, .for_s = 3 * 3600, .hosts = {2}});
  trial.fleet.run_for(3h);
  EXPECT_LT(trial.fleet.host(2).share(), 0.9);
  expect_settles(trial, 1min);
  const bundle::SignedHead& head = trial.content.newest(RealContent::kName).head;
  EXPECT_LE(trial.fleet.host(2).tally().packets.innovative,
            head->total_bytes / head->geometry.symbol_bytes + head->segment_count);
}

TEST(Promise2, PacketsOfAnUnfinishedSegmentSurviveAPowerCut) {
  Scenario scenario = flat_fleet(1, 1, 0.25, 0.5);
  scenario.bundle.segment_groups = 20;
  Trial trial(scenario);
  trial.begin();
  run_until_share(trial, 1, 0.7);
  const node::BundleStatus before = trial.fleet.host(1).status().bundles.at(0);
  ASSERT_EQ(before.decoded_bytes, 0);
  ASSERT_GT(before.saved_bytes, 250'000);
  trial.fleet.apply({.action = Action::power, .for_s = 1, .hosts = {1}});
  trial.fleet.run_for(2s);
  expect_settles(trial);
  const std::uint64_t fetched_after = trial.fleet.host(1).status().bundles.at(0).packets.innovative;
  EXPECT_LE(fetched_after, divide_up(scenario.bundle.bytes - before.saved_bytes, 1376));
}

TEST(ReadErrors, APublisherThatCouldNotReadItsIndexAtStartTriesAgain) {
  for (int seed = 1; seed <= 40; ++seed) {
    Scenario scenario = small_fleet(1, 1);
    scenario.bundle.bytes = 10'000;
    scenario.seed = seed;
    scenario.hosts[1].start_s = 2;
    Trial trial(scenario);
    trial.begin();
    trial.fleet.apply({.action = Action::kill, .for_s = 0, .hosts = {0}});
    trial.checker(0).forget_reports();
    trial.storage(0).disk.options().read_failure = 0.7;
    trial.fleet.run_for(1s);
    trial.storage(0).disk.options().read_failure = 0;
    expect_settles(trial);
  }
}

TEST(NoHolderLeft, PeersWhoseHoldingsJustSpanTheBundleFinishByRecoding) {
  Trial trial(small_fleet(1, 6));
  trial.begin_with_no_holder(0);
  expect_settles(trial);
  for (const std::uint32_t peer : trial.honest()) EXPECT_GT(trial.fleet.host(peer).tally().packets.recoded, 0);
}

TEST(NoHolderLeft, APeerThatCannotGetTheIndexSaysThatItIsStuck) {
  Trial trial(small_fleet(1, 1));
  trial.begin();
  expect_settles(trial);  // or it would finish this version first
  trial.fleet.publish();
  const auto bundles = [&] { return trial.fleet.host(1).status().bundles; };
  for (int step = 0; step < 10'000 && bundles().at(0).head->number == 1; ++step) trial.fleet.run_for(1ms);
  trial.fleet.apply({.action = Action::cut, .for_s = 20, .hosts = {0}});
  trial.fleet.run_for(5s);
  EXPECT_EQ(bundles().at(0).phase, census::Phase::indexing);
  trial.fleet.run_for(10s);
  EXPECT_EQ(bundles().at(0).phase, census::Phase::no_peers);
  expect_settles(trial);
}

TEST(NoHolderLeft, APeerWhoseLiveNeighbourLacksTheIndexTooSaysThatNobodyHasIt) {
  Trial trial(small_fleet(1, 2));
  trial.begin();
  expect_settles(trial);
  trial.fleet.publish();
  const auto bundles = [&] { return trial.fleet.host(1).status().bundles; };
  for (int step = 0; step < 10'000 && bundles().at(0).head->number == 1; ++step) trial.fleet.run_for(1ms);
  trial.fleet.apply({.action = Action::cut, .for_s = 20, .hosts = {0}});
  trial.fleet.run_for(5s);
  EXPECT_EQ(bundles().at(0).phase, census::Phase::indexing);
  trial.fleet.run_for(10s);
  EXPECT_EQ(bundles().at(0).phase, census::Phase::no_holder);
  expect_settles(trial);
}

TEST(Versions, APeerThatReturnsWithAnOldHeadRollsNobodyBack) {
  Trial trial(small_fleet(1, 3));
  trial.begin();
  run_until_share(trial, 3, 0.5);
  trial.fleet.apply({.action = Action::cut, .for_s = 120, .hosts = {3}});
  trial.fleet.publish();
  trial.fleet.run_for(1min);
  trial.fleet.host(0).kill(trial.fleet.now());
  EXPECT_EQ(trial.fleet.host(3).status().bundles.at(0).head->number, 1);
  expect_settles(trial);
  EXPECT_EQ(trial.fleet.host(3).status().bundles.at(0).head->number, 2);
}

TEST(Versions, TwoHeadsWithOneNumberThatSpreadApartEndAsOne) {
  Trial trial(small_fleet(2, 4));
  trial.begin();
  trial.fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from % 2 == to % 2; };
  Random random(1);
  for (const std::uint32_t source : {0, 1}) {
    ASSERT_TRUE(trial.publish(source, RealContent::kName, make_tree(trial.fleet.scenario().bundle, random), 2));
  }
  trial.fleet.run_for(8s);
  const auto head_of = [&](std::uint32_t host) { return trial.fleet.host(host).status().bundles.at(0).head.id(); };
  ASSERT_NE(head_of(2), head_of(3));
  trial.fleet.network().reaches = {};
  expect_settles(trial);
  EXPECT_EQ(head_of(2), head_of(3));
}

// The publisher's own code refuses such a path, so this rewrites a sound index and signs it again.
TEST(SignedIndex, WithAPathThatLeavesTheOutputFolderIsRefused) {
  RealContent content({}, 1);
  DiskStorage publisher(0, 1);
  const FileTree tree{{"", {disk::Kind::folder}}, {"/zz", {disk::Kind::folder}}, {"/zz/victim", {.bytes = {1}}}};
  RealContent::Truth truth = content.truths().at(must(content.publish(publisher, "maps", tree)).id());
  const ByteView sound = *truth.index.pages.at(truth.head->root);
  const std::optional<Bytes> unpacked = bundle::read_frames(sound.subspan(2), bundle::kPageBytesMax);
  Bytes listing = unpacked.value_or(to_bytes(sound.subspan(2)));
  std::ranges::fill(std::ranges::search(listing, as_bytes("zz")), '.');
  Bytes page = to_bytes(sound.first(2));
  unpacked ? bundle::append_frame(page, listing) : Writer(page).raw(listing);
  bundle::Head head = *truth.head;
  head.root = bundle::BlobRef::of(page);
  truth.head = must(bundle::SignedHead::sign(head, Content::publisher_key()));
  truth.index.pages = {{head.root, std::make_shared<const Bytes>(page)}};

  DiskStorage peer(0, 2);
  StoreProbe probe(peer, Time{});
  probe.submit(store::Adopt{truth.head});
  probe.settle();
  probe.supply_pages(truth);
  probe.submit(store::PutSegment{truth.head.id(), 0, truth.blobs.at(0)});
  probe.settle();
  EXPECT_THAT(probe.all<store::Blocked>().at(0).reason.value().message, testing::HasSubstr("refused"));
  EXPECT_THAT(probe.all<store::Planned>(), IsEmpty());
  EXPECT_THAT(peer.disk.files(), testing::Each(testing::Not(testing::EndsWith("victim"))));
}

TEST(Strangers, LeaveNoTraceButACount) {
  Scenario scenario = small_fleet(1, 1);
  scenario.add_hosts(1, {.group = "stranger", .role = Role::bystander, .link = scenario.hosts[0].link});
  Trial trial(scenario);
  trial.begin();
  trial.record.strangers.insert(trial.fleet.network().address(2));
  trial.fleet.host(2).taps.clear();
  trial.fleet.host(2).config.link.fleet_secret = {};
  trial.fleet.host(2).start_at(trial.fleet.now());
  expect_settles(trial);
  EXPECT_GT(trial.fleet.host(0).status().datagrams_dropped, 0);
  EXPECT_EQ(trial.fleet.host(0).status().neighbours, 1);
  EXPECT_EQ(trial.fleet.host(2).status().bytes_received, 0);
}

void expect_to_outlast(const Scenario& scenario, const std::vector<std::uint32_t>& culprits) {
  const auto last_s = [](Trial& trial) {
    trial.begin();
    expect_settles(trial);
    return trial.fleet.seconds(trial.fleet.now());
  };
  Trial clean(scenario);
  const double clean_s = last_s(clean);
  for (std::size_t lie = 0; lie < kLieNames.size(); ++lie) {
    SCOPED_TRACE(kLieNames.at(lie));
    Trial polluted(scenario);
    std::vector<const Liar*> liars;
    liars.reserve(culprits.size());
    for (const std::uint32_t host : culprits) liars.push_back(&polluted.make_liar(host, static_cast<Lie>(lie)));
    EXPECT_LE(last_s(polluted), 1.5 * clean_s);
    for (const Liar* liar : liars) EXPECT_GT(liar->lies_told(), 0);
    EXPECT_TRUE(polluted.record.accused == polluted.record.liars) << polluted.record.accused.size() << " are named";
  }
}

TEST(Pollution, ByOneMemberInTwentyCostsAtMostHalfAsMuchAgainAndTheCulpritIsNamed) {
  expect_to_outlast(flat_fleet(3, 17, 1, 3), {10});
}

// Here a liar is not everyone's neighbour, and one may relay the other.
TEST(Pollution, AndSoDoesThatByTwoInForty) { expect_to_outlast(flat_fleet(3, 37, 4, 6), {10, 30}); }

}  // namespace
}  // namespace kestrel::sim
