// Crowds whose sources are elsewhere: their gateways, and members that mend for each other. All times are virtual.
#include <gtest/gtest-spi.h>

#include "swarm/cast/cipher.hpp"
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

// Host 0 is the source, and the site's link is its only way in.
Scenario behind_link(std::uint32_t laptops, double mb, double link_mbit, double channel_mbit, double loss_percent) {
  Scenario scenario = one_channel(laptops, mb, loss_percent);
  scenario.sites[0].link.medium_mbit = channel_mbit;
  scenario.sites.push_back({.name = "hq", .link = {.up_mbit = link_mbit, .down_mbit = link_mbit, .delay_ms = 60}});
  scenario.hosts[0].site = 1;
  scenario.hosts[0].link.loss_percent = 0;
  return scenario;
}

double median_of(Scenario scenario, const char* figure) {
  std::array<double, 3> values{};
  for (scenario.seed = 1; double& value : values) value = run_to_end(scenario)[figure], ++scenario.seed;
  std::ranges::sort(values);
  return values[1];
}

TEST(CrowdBehindALink, GetsACastThoughMeetingEachOtherWouldFillItsChannel) {
  EXPECT_LT(median_of(behind_link(56, 4, 4, 4, 5), "last_over_bound"), 1.8);
}

// Seed 92023 of `bench/uneven --crowds`, whose first handshakes fill the queue. The channel could bring a third by
// then.
TEST(CrowdBehindALink, GetsGoingOnASlowChannelWithALongQueue) {
  Scenario scenario = behind_link(87, 45, 10, 6, 0);
  scenario.sites[0].link.queue_ms = 490;
  scenario.add_hosts(1, scenario.hosts[0]);
  for (HostSpec& host : scenario.hosts) host.link.jitter_ms = 3;
  std::array<double, 3> shares{};
  for (scenario.seed = 1; double& share : shares) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(40s);
    share = summarise(fleet)["delivered_share"], ++scenario.seed;
  }
  std::ranges::sort(shares);
  EXPECT_GT(shares[1], 0.06);
}

TEST(CrowdBehindALink, LeavesTheFetchingToAWiredBoxThoughItsLaptopsLoseNothing) {
  Scenario scenario = behind_link(12, 24, 8, 6, 0);
  scenario.hosts.back().link.wired = true;
  EXPECT_LT(median_of(scenario, "last_over_bound"), 1.5);  // a laptop would take over 2
}

TEST(CrowdBehindALink, ReplacesAGatewayThatHearsFarWorseThanTheRest) {
  Simulation fleet(behind_link(8, 40, 20, 20, 10));
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(4s);
  const std::vector<std::uint32_t> first = casters(fleet);
  ASSERT_EQ(first.size(), 1);
  fleet.apply({.action = Action::set, .hosts = first, .to = {{&LinkSpec::loss_percent, 60}}});
  const auto replaced = [&] { return !casters(fleet).empty() && casters(fleet) != first; };
  EXPECT_TRUE(fleet.run_until(fleet.now() + 25s, replaced));
}

// Its gateway has only a few segments in hand, and a run would take a good part of one.
TEST(CrowdBehindALink, ThatLosesInRunsIsCastFewUselessPackets) {
  Scenario scenario = behind_link(12, 48, 30, 60, 30);
  for (HostSpec& host : scenario.hosts) host.link.burst = 20;
  EXPECT_LT(median_of(scenario, "useless_share"), 0.12);
}

// The gateway meets the first run of losses, and at first has nothing that its members could be behind with.
TEST(CrowdBehindALink, ThatLosesInVeryLongRunsSoonHasACastThatLasts) {
  Scenario scenario = behind_link(12, 48, 30, 60, 30);
  for (HostSpec& host : scenario.hosts) host.link.burst = 200;
  scenario.add_hosts(2, scenario.hosts[0]);
  int settled = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    Simulation fleet(scenario);
    ASSERT_TRUE(fleet.prime());
    fleet.run_for(2500ms);
    const std::vector<std::uint32_t> first = casters(fleet);
    fleet.run_for(4s);
    settled += first.size() == 1 && casters(fleet) == first ? 1 : 0;
  }
  EXPECT_GE(settled, 17);
}

// Known to be slow, which most seeds show.
TEST(CrowdBehindALink, ThatLosesInVeryLongRunsStillTakesOverHalfAsLongAgain) {
  const double usual = median_of(behind_link(12, 48, 30, 60, 0), "p50_s");
  Scenario scenario = behind_link(12, 48, 30, 60, 30);
  for (HostSpec& host : scenario.hosts) host.link.burst = 200;
  double ratio = 0;
  for (scenario.seed = 1; scenario.seed <= 10 && ratio <= 1.5; ++scenario.seed)
    ratio = run_to_end(scenario)["p50_s"].get<double>() / usual;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(ratio, 1.5), "ratio");
}

// Four teams on switches, where each laptop's own link is the limit. The source can feed only one.
TEST(TeamsOnSwitches, KeepTheirCastersAndLeaveOtherTeamsToTheMembers) {
  constexpr LinkSpec kPort{.up_mbit = 6, .down_mbit = 6, .delay_ms = 3, .loss_percent = 20};
  Scenario scenario{.bundle = {.bytes = 16'000'000}};
  scenario.multicast = Multicast::site;
  scenario.add_hosts(1, {.role = Role::source, .link = {.up_mbit = 7, .down_mbit = 7, .delay_ms = 20}});
  for (std::uint32_t team = 1; team <= 4; ++team) {
    scenario.sites.push_back({.name = "team" + std::to_string(team), .link = {.delay_ms = 20}});
    scenario.add_hosts(10, {.group = scenario.sites.back().name, .site = team, .link = kPort});
  }
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(5s);
  const std::vector<std::uint32_t> first = casters(fleet);
  ASSERT_EQ(first.size(), 4);
  const auto sent_by_members = [&] {
    double bytes = 0;
    for (const std::uint32_t host : scenario.hosts_with(Role::peer))
      bytes += std::ranges::count(first, host) == 0 ? static_cast<double>(fleet.host(host).tally().data_bytes_sent) : 0;
    return bytes;
  };
  const double before = sent_by_members();
  EXPECT_FALSE(fleet.run_until(fleet.now() + 12s, [&] { return casters(fleet) != first; }));
  EXPECT_GT(sent_by_members() - before, 12e6);  // the three other teams can take 27 MB
}

TEST(Gateway, CastsOnwardFromSegmentsThatItHasNotFinished) {
  Scenario scenario = behind_link(8, 6, 3, 8, 20);
  scenario.payloads = true;
  scenario.bundle.segment_groups = 40;
  const Json result = run_to_end(scenario);
  EXPECT_GT(result["recoded_share"], 0.4);
  scenario.payloads = false;
  const double onward_s = median_of(scenario, "last_s");
  scenario.recode = false;
  EXPECT_LT(onward_s, median_of(scenario, "last_s") - 0.5);
}

TEST(Gateway, RecodesOnlyNearTheEndsOfALongBundle) {
  Scenario scenario = behind_link(6, 90, 40, 100, 0);
  scenario.bundle.segment_groups = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.run_until(fleet.now() + 10s, [&] { return casters(fleet).size() == 1; }));
  const auto recoded_after = [&, member = casters(fleet)[0] % 6 + 1](Duration time) {
    fleet.run_for(time);
    return fleet.host(member).status().bundles[0].packets.recoded;
  };
  const auto early = recoded_after(5s);
  EXPECT_GT(early, 0);
  EXPECT_EQ(recoded_after(5s), early);
  EXPECT_GT(recoded_after(15s), early);
}

// Its members lack more runs of segments than a report holds, and it fetches those in any order.
TEST(Gateway, ThatTakesOverInMidBundleCastsAsFastAsItFetches) {
  Scenario scenario = behind_link(8, 120, 40, 100, 0);
  scenario.bundle.segment_groups = 1;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(10s);
  fleet.apply({.action = Action::kill, .hosts = casters(fleet)});
  fleet.run_for(4s);
  ASSERT_EQ(casters(fleet).size(), 1U);
  const std::uint32_t gateway = casters(fleet)[0];
  const std::uint32_t member = fleet.host(gateway % 8 + 1).running() ? gateway % 8 + 1 : (gateway + 1) % 8 + 1;
  const auto got = [&](std::uint32_t host) { return 1.0 * fleet.host(host).status().bundles[0].packets.innovative; };
  const double gateway_had = got(gateway), member_had = got(member);
  fleet.run_for(3s);
  EXPECT_GT(got(gateway) - gateway_had, 5000);
  EXPECT_GT(got(member) - member_had, 0.9 * (got(gateway) - gateway_had));
}

// Members would take the lack of second halves for a queue that overflows.
TEST(Gateway, ThatRunsOutOfWorkStillSendsBothHalvesOfEachBatch) {
  struct Halves final : Tap {
    bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
      if (const auto envelope = cast::Envelope::of(datagram); envelope && envelope->kind == link::Kind::cast_data) {
        Reader in(ByteView(datagram).subspan(envelope->bytes()));
        ++sent[cast::DataHeader::read(in).half];
      }
      return true;
    }
    std::map<rate::Half, int> sent;
  } halves;
  Simulation fleet(behind_link(12, 6, 8, 40, 20));  // six could often do without a cast
  for (Host& host : fleet.hosts()) host.taps.push_back(&halves);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_GT(halves.sent[rate::Half::first], 500);
  EXPECT_EQ(halves.sent[rate::Half::first], halves.sent[rate::Half::second]);
}

TEST(CrowdBehindALink, KeepsTheAirForItsCastWhileOutsidersFetchFromIt) {
  const Result<Scenario> fleet = parse_scenario(R"(
    multicast = "site"
    bundle = {mb = 20}
    site = [{name = "hq", delay_ms = 15}, {name = "camp", medium_mbit = 40}, {name = "post", count = 6, delay_ms = 30}]
    event = [{at_s = 10, do = "kill", target = "origin"}]
    group = [
      {name = "origin", role = "source", site = "hq", up_mbit = 30, down_mbit = 30, delay_ms = 2},
      {name = "early", site = "camp", up_mbit = 60, down_mbit = 60, delay_ms = 2},
      {name = "laptop", site = "camp", count = 6, up_mbit = 60, down_mbit = 20, delay_ms = 2, loss_percent = 30, start_s = 8},
      {name = "outsider", site = "post", up_mbit = 1, down_mbit = 60, delay_ms = 2, start_s = 9.5},
    ])");
  const Json result = run_to_end(fleet.value());
  EXPECT_LT(result["classes"][1]["last_s"], 24.5);  // their own links allow 19.4
  EXPECT_LT(result["last_s"], 42);
}

TEST(BeamMembers, MendForEachOtherWhereTheyAreNearerThanTheCaster) {
  const Result<Scenario> region = parse_scenario(R"(
    multicast = true
    bundle = {mb = 24}
    site = [
      {name = "hq", up_mbit = 10, down_mbit = 10},
      {name = "valley", delay_ms = 290},
      {name = "camp", count = 6, via = "valley", up_mbit = 10, down_mbit = 30, delay_ms = 20, loss_percent = 10},
      {name = "ridge", via = "valley", up_mbit = 10, down_mbit = 30, delay_ms = 20, loss_percent = 45},
    ]
    group = [
      {name = "origin", role = "source", site = "hq", up_mbit = 100, down_mbit = 100, delay_ms = 1},
      {name = "box", site = "camp", up_mbit = 100, down_mbit = 100, delay_ms = 1},
      {name = "far", site = "ridge", up_mbit = 100, down_mbit = 100, delay_ms = 1},
    ])");
  EXPECT_LT(median_of(region.value(), "source_copies_out"), 1.45);  // the ridge alone would need 1.9
}

}  // namespace
}  // namespace kestrel::sim
