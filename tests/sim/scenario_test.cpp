// Scenario files, recordings, clocks, and the figures of a run.
#include <lzma.h>

#include <fstream>

#include "sim/engine/file_tree.hpp"
#include "sim/engine/recordings.hpp"
#include "tests/sim/fleets.hpp"
#include "tests/sim/wires.hpp"

namespace kestrel::sim {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class Recordings : public testing::Test {
 protected:
  Recordings() {
    fs::create_directories(top / "scenarios");
    fs::create_directories(top / "traces");
    std::ofstream(top / "scenarios" / "two.toml") << kTwoSites;
  }
  void TearDown() override { fs::remove_all(top); }

  static std::string xz(std::string_view text) {
    Bytes packed(lzma_stream_buffer_bound(text.size()));
    std::size_t size = 0;
    EXPECT_EQ(lzma_easy_buffer_encode(0, LZMA_CHECK_CRC32, nullptr, as_bytes(text).data(), text.size(), packed.data(),
                                      &size, packed.size()),
              LZMA_OK);
    return std::string(as_text(ByteView(packed).first(size)));
  }
  Result<Scenario> read_with(const std::string& file, const std::string& content) {
    std::ofstream(top / "traces" / file) << content;
    return read_scenario(top / "scenarios" / "two.toml", {"peer.trace=" + file.substr(0, file.find('.'))});
  }

  fs::path top = fs::path(testing::TempDir()) / fmt::format("kestrel-recordings-{}", getpid());
};

TEST_F(Recordings, AreFoundBesideTheScenariosFolderPlainOrCompressed) {
  ASSERT_TRUE(read_with("plain.rate", "0\r\n0\r\n0\r\n19\r\n"));
  ASSERT_TRUE(read_with("packed.rate.xz", xz("0\n0\n0\n19" + std::string(100'000, '\n'))));
  for (const auto& scenario : {read_with("plain.delay", "7\n9\n"), read_with("packed.delay.xz", xz("7\n9"))}) {
    const Recording& recording = scenario.value().hosts[2].recording;
    EXPECT_EQ(recording.trace->length(), 20ms);
    EXPECT_EQ(recording.trace->work_by(1ms), 15ms);
    EXPECT_EQ(recording.trace->delay_at(10ms), 9ms);
    EXPECT_NE(recording.from, scenario->hosts[3].recording.from);
  }
}

TEST_F(Recordings, ThatAreMissingOrDamagedAreNamed) {
  EXPECT_THAT(read_with("a.delay", "1").error().message, HasSubstr("traces/a.rate[.xz] is missing or empty"));
  EXPECT_THAT(read_with("b.rate", "1\n2.5\n").error().message, HasSubstr("b.rate: entry 2 is not a whole number"));
  EXPECT_THAT(read_with("c.rate", "-1").error().message, HasSubstr("c.rate: entry 1 is not a whole number"));
  EXPECT_THAT(read_with("d.rate.xz", xz("1\n2\n").substr(0, 30)).error().message, HasSubstr("not a whole xz file"));
}

TEST(SyntheticTraces, VaryFromSecondToSecond) {
  for (const char* name : {"cellular", "low_orbit"}) {
    const auto trace = must(find_trace(name, {}));
    std::vector<double> shares;
    for (Duration at{}; at < trace->length(); at += 1s)
      shares.push_back((trace->work_by(at + 1s) - trace->work_by(at)) / 1s);
    EXPECT_LT(std::ranges::min(shares), 0.7) << name;
    EXPECT_GT(std::ranges::max(shares), 1.3) << name;
  }
}

TEST(ScenarioFile, RefusesKeysWhereTheyMeanNothing) {
  const auto complaint = [](const std::vector<std::string>& settings) {
    return parse_scenario(kTwoSites, settings).error().message;
  };
  EXPECT_EQ(complaint({"peer.medium_mbit=1"}), "unknown key medium_mbit");
  EXPECT_EQ(complaint({"camp.wired=true"}), "unknown key wired");
  EXPECT_EQ(complaint({"camp.codel=yes"}), "codel cannot be \"yes\"");
  EXPECT_EQ(complaint({"camp.nat=strict"}), "nat must be one of none, ordinary, port_changing");
  EXPECT_EQ(complaint({"camp.via=north"}), "via names \"north\", which is no earlier site");
  EXPECT_EQ(complaint({"camp.nat=true", "peer.nat=true"}), "group peer and its site both have a NAT, and only one can");
  EXPECT_EQ(complaint({"camp.down_mbit=0", "camp.trace=cellular"}),
            "the trace cellular needs down_mbit, which is its mean");
}

TEST(ScenarioFile, AimsEventsAtRegionsAndLetsThemThrowSwitches) {
  const Scenario scenario = must(parse_scenario(std::string(kRegions) + R"(
event = [{ at_s = 1, do = "forget", target = "valley1" },
         { at_s = 1, for_s = 1, do = "set", target = "valley0", to = { policer = true } }])"));
  EXPECT_THAT(scenario.events[0].hosts, testing::ElementsAre(5, 6, 7, 8));
  Simulation fleet(scenario);
  fleet.apply(scenario.events[1]);
  EXPECT_TRUE(fleet.network().site(0).spec.policer);
  fleet.run_for(2s);
  EXPECT_FALSE(fleet.network().site(0).spec.policer);
}

TEST(Clock, DriftsAndTellsWhenItWillReadATime) {
  for (const double ppm : {-500.0, 0.0, 20.0}) {
    Clock clock;
    clock.set(Time{1h}, Time{5h});
    clock.set_ppm(Time{2h}, ppm);
    EXPECT_EQ(clock.read(Time{4h}), Time{8h} + static_cast<int>(ppm) * 7200us);
    for (Time reading{7h}; reading < Time{7h + 1s}; reading += 37us) {
      ASSERT_GE(clock.read(clock.when(reading)), reading);
      ASSERT_LT(clock.read(clock.when(reading) - 2us), reading);
    }
  }
}

TEST(IdleHours, PassBeforeTheClockStartsWithEveryPeerStillRunning) {
  struct Starts final : Tap {
    void on_start(Time /*now*/, Host& /*host*/) override { ++count; }
    int count = 0;
  } starts;
  const Scenario scenario = must(parse_scenario(kTwoSites, {"idle_hours=2", "bundle.mb=1", "peer.clock_ppm=[-20,20]"}));
  EXPECT_FALSE(scenario.payloads);
  EXPECT_NE(scenario.hosts[2].clock_ppm, scenario.hosts[3].clock_ppm);
  Simulation fleet(scenario);
  fleet.host(2).taps.push_back(&starts);
  ASSERT_TRUE(fleet.prime());
  EXPECT_GT(fleet.zero(), Time{2h});
  EXPECT_EQ(fleet.network().access(2).up.traffic.bytes, 0);
  ASSERT_TRUE(fleet.finish());
  EXPECT_EQ(starts.count, 1);
  EXPECT_EQ(fleet.host(2).status().bundles.at(0).head->number, 2);
}

TEST(Contacts, IncludePeersIfTheSourcesAreAwayAndAreTheHopBeforeInAChain) {
  Scenario scenario = flat_fleet(1, 2, 10, 0.2);
  scenario.hosts[2].start_s = 20;
  scenario.events = {{.at_s = 15, .action = Action::kill, .hosts = {0}}};
  EXPECT_EQ(run_to_end(scenario)["status"], "ok");
  EXPECT_EQ(run_to_end(must(parse_scenario(kRegions, {"chain=sites", "bundle.mb=0.2"})))["status"], "ok");
}

// The link layer checks that large datagrams get through, and on a thin link that costs much.
TEST(HollowPackets, HaveTheirTrueLengthForThePeersAndTakeNoMemoryOnTheWay) {
  Bytes sealed(1200);
  sealed[31] = sealed[1184] = 1;
  const DatagramPtr hollow = make_datagram(sealed, 1228, 1152);
  EXPECT_EQ(hollow->bytes.size(), 48);
  EXPECT_EQ(to_bytes(whole_bytes(*hollow)), sealed);
  sealed[32] = 1;
  EXPECT_EQ(make_datagram(sealed, 1228, 1152)->bytes, sealed);

  Simulation fleet(flat_fleet(1, 1, 10, 1, 0));
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  const node::NodeStatus source = fleet.host(0).status();
  EXPECT_GT(source.data_bytes_sent, 1e6);
  EXPECT_NEAR(source.data_bytes_sent + source.control_bytes_sent, fleet.network().access(0).up.traffic.bytes, 1e3);
}

TEST(Cpu, IsPaidForEachDatagramAndForWhatIsReceived) {
  Scenario scenario = flat_fleet(1, 1, 100, 10, 0);
  scenario.hosts[1].cpu_percent = 1;
  scenario.datagram_cpu_us = 6, scenario.intake_cpu_ms_per_mb = 11;
  const double packets = 10e6 / scenario.bundle.geometry.symbol_bytes;
  const double least_s = (packets * 6e-6 + 10 * 11e-3) / 0.01;
  EXPECT_THAT(run_to_end(scenario)["last_s"].get<double>() / least_s, testing::AllOf(testing::Gt(1), testing::Lt(1.5)));
}

TEST(Update, HasJustItsNewBytesScatteredOverManyFilesAndMovesSome) {
  Random random(1);
  const FileTree before = make_tree({.bytes = 2'000'000, .files = 200}, random);
  FileTree after = before;
  change_tree(after, 200'000, random);
  std::int64_t grown = 0, added = 0, moved = 0, changed = 0;
  for (const auto& [path, item] : before) grown -= std::ssize(item.bytes);
  for (const auto& [path, item] : after) {
    grown += std::ssize(item.bytes);
    if (path.starts_with("/added/")) added += std::ssize(item.bytes);
    moved += path.starts_with("/moved/") ? 1 : 0;
    changed += before.contains(path) && before.at(path) != item ? 1 : 0;
  }
  EXPECT_EQ(added, 40'000);
  EXPECT_NEAR(grown - added, 160'000 / 3.0, 1);
  EXPECT_EQ(moved, 11);  // of 201, with the empty one
  EXPECT_GT(changed, 5);
}

TEST(Simulation, GivesTheSameRunOnAnyNumberOfThreadsWithEveryKindOfLink) {
  const Scenario scenario = must(
      parse_scenario(kRegions, {"bundle.mb=1", "valley.trace=low_orbit", "valley.loss_percent=10", "valley.codel=true",
                                "team.nat=ordinary", "team.medium_mbit=30", "team.policer=true", "team.jitter_ms=3",
                                "team.loss_percent=20", "peer.slot_ms=5", "peer.clock_ppm=[-50,50]"}));
  EXPECT_EQ(run_to_end(scenario, 3), run_to_end(scenario, 1));
}

TEST(Figures, CountDropsInEveryQueueAndWaitsOnlyInThoseWithRealTraffic) {
  Simulation fleet(
      must(parse_scenario(kTwoSites, {"camp.up_mbit=0.001", "source.up_mbit=1e6", "source.queue_ms=1e3"})));
  const auto send = [&](std::uint32_t from, std::uint32_t to, int count) {
    for (int i = 0; i < count; ++i) {
      fleet.network().send(Time{}, from, fleet.network().address(to), make_datagram({}, 1250));
    }
  };
  send(0, 2, 397);  // the camp's downlink takes 200 of them, and sends one each millisecond
  send(2, 0, 3);    // these wait for seconds
  fleet.network().end_window(Time{1s});
  fleet.run_for(1min);
  const Json result = summarise(fleet);
  EXPECT_NEAR(result["dropped_percent"], 100.0 * 197 / 400, 0.3);
  EXPECT_NEAR(result["worst_median_wait_ms"], 100, 4);
}

}  // namespace
}  // namespace kestrel::sim
