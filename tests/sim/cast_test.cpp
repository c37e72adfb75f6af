// Casts inside a LAN. All times are virtual, and the matrix has the close figures.
#include "tests/sim/channel.hpp"

namespace kestrel::sim {
namespace {

TEST(Cast, UsesASharedChannelOnceWithLittleFeedback) {
  const Scenario scenario = one_channel(12, 20);
  Simulation fleet(scenario);
  CastCounter counter;
  counter.watch(fleet);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(3s);
  EXPECT_EQ(fleet.host(0).status().bundles.at(0).cast, cast::Part::caster);
  EXPECT_EQ(fleet.host(0).status().bundles.at(0).cast_members, 12);
  EXPECT_EQ(fleet.host(5).status().bundles.at(0).cast, cast::Part::member);
  ASSERT_TRUE(fleet.finish());
  const Json result = summarise(fleet);
  EXPECT_LT(result["last_s"], 1.4 * one_copy_s(scenario));
  EXPECT_LT(result["dropped_percent"], 3);
  EXPECT_LT(result["worst_median_wait_ms"], 45);
  EXPECT_LT(counter.sent[link::Kind::cast_report], 0.02 * counter.sent[link::Kind::cast_data]);

  fleet.run_for(10s);
  const auto sent = counter.sent;
  fleet.run_for(60s);
  EXPECT_EQ(counter.sent, sent);
}

TEST(Cast, CarriesRealBytesUnderRealKeys) {
  Scenario scenario = one_channel(5, 4);
  scenario.payloads = true;
  scenario.bundle.files = 10;
  scenario.bundle.compressible_percent = 40;
  const Json result = run_to_end(scenario);
  EXPECT_EQ(result["segments_failed"], 0);
  EXPECT_LT(result["source_copies_out"], 2.2);
}

constexpr double kDozingMegabytes = 24;

Scenario dozing_crowd(std::uint32_t laptops) {
  Scenario scenario = one_channel(laptops, kDozingMegabytes, 20);
  scenario.sites[0].link = {.medium_mbit = 60, .multicast_mbit = 24, .dtim_ms = 205, .access_point = true};
  scenario.hosts[0].link.wired = true;
  return scenario;
}

double by_beacons_alone_s(const Scenario& scenario) {
  return kDozingMegabytes * 1e6 / scenario.bundle.geometry.symbol_bytes / 0.8 / 128 * 0.205;
}

TEST(Cast, UnderBeaconsFillsTheirBufferAndUsesTheRestOfTheAir) {
  const Scenario scenario = dozing_crowd(16);
  const Json result = run_to_end(scenario);
  EXPECT_LT(result["last_s"], 0.9 * by_beacons_alone_s(scenario));
  EXPECT_LT(result["dropped_percent"], 3);
}

TEST(Cast, UnderBeaconsGivesTheSpareAirToThoseWhoLackMost) {
  Scenario scenario = dozing_crowd(32);
  scenario.hosts[1].start_s = scenario.hosts[2].start_s = 15;
  scenario.hosts[3].link.loss_percent = scenario.hosts[4].link.loss_percent = 45;
  EXPECT_LT(last_s(scenario), 1.09 * by_beacons_alone_s(scenario));
}

// The lane starts at a fraction of its room, and until it has grown the cast is slower than unicast would be.
TEST(Cast, UnderBeaconsIsNotGivenUpWhileItsLaneGrows) {
  Scenario scenario = dozing_crowd(12);
  scenario.sites[0].link.medium_mbit = 140;
  scenario.sites[0].link.dtim_ms = 307;
  for (HostSpec& host : scenario.hosts) host.link.up_mbit = host.link.down_mbit = 300;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  ASSERT_TRUE(fleet.run_until(fleet.zero() + 10s, [&] { return !casters(fleet).empty(); }));
  EXPECT_FALSE(fleet.run_until(fleet.now() + 8s, [&] { return casters(fleet) != std::vector{0U}; }));
}

TEST(Cast, TellsAStrangerOnTheChannelNothing) {
  struct Recorder final : Tap {
    bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
      if (link::is_of_cast(datagram)) heard.insert(heard.end(), datagram.begin(), datagram.end());
      return true;
    }
    Bytes heard;
  } recorder;
  Scenario scenario = one_channel(6, 2);
  scenario.payloads = true;
  Simulation fleet(scenario);
  Host& stranger = fleet.host(6);
  stranger.config.link.fleet_secret = {1};
  for (Host& host : fleet.hosts()) host.taps.push_back(&recorder);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(20s);
  EXPECT_EQ(fleet.host(5).share(), 1);
  EXPECT_GT(recorder.heard.size(), 2e6);
  EXPECT_THAT(stranger.status().bundles, testing::IsEmpty());
  const bundle::SignedHead head = fleet.host(0).status().bundles.at(0).head;
  const Bytes zeros(16);  // which a train's packets are full of before they are sealed
  for (const ByteView secret : {as_bytes(head->name), ByteView(head.id()).first(8), ByteView(zeros)})
    EXPECT_TRUE(std::ranges::search(recorder.heard, secret).empty());
}

TEST(Cast, LeavesOneCasterAmongSeveralHolders) {
  Simulation fleet(one_channel(12, 20, 30, 3));
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(3s);
  int casters = 0;
  for (const Host& host : fleet.hosts()) casters += host.status().bundles.at(0).cast == cast::Part::caster ? 1 : 0;
  EXPECT_EQ(casters, 1);
}

TEST(Cast, IsNotChosenWhereMulticastIsAbsentSlowOrTurnedIntoUnicast) {
  for (const LinkSpec& kind : {LinkSpec{.multicast_loss_percent = 100}, LinkSpec{.multicast_mbit = 1},
                               LinkSpec{.multicast_to_unicast = true}}) {
    Scenario scenario = one_channel(5, 5, 20);
    LinkSpec& channel = scenario.sites[0].link = kind;
    channel.medium_mbit = kChannelMbit;
    channel.queue_ms = 100;
    Simulation fleet(scenario);
    CastCounter counter;
    counter.watch(fleet);
    ASSERT_TRUE(fleet.prime() && fleet.finish());
    EXPECT_EQ(counter.sent[link::Kind::cast_data], 0);
    EXPECT_LE(counter.sent[link::Kind::cast_probe], 256);  // a copy has 4,300
  }
}

TEST(Cast, SendsNoTrainWhereUnicastKeepsUp) {
  Scenario scenario = one_channel(6, 10, 0);
  scenario.sites[0].link.medium_mbit = 0;
  scenario.sites.push_back({.name = "hq", .link = {.up_mbit = 8, .down_mbit = 8, .delay_ms = 40}});
  scenario.hosts[0].site = 1;
  Simulation fleet(scenario);
  CastCounter counter;
  counter.watch(fleet);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_EQ(counter.sent[link::Kind::cast_probe], 0);
  EXPECT_EQ(counter.sent[link::Kind::cast_data], 0);
}

TEST(Cast, SendsNothingWhenItIsTurnedOff) {
  Scenario scenario = one_channel(4, 2);
  scenario.casts = false;
  Simulation fleet(scenario);
  CastCounter counter;
  counter.watch(fleet);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_THAT(counter.sent, testing::IsEmpty());
}

}  // namespace
}  // namespace kestrel::sim
