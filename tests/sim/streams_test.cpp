// When a peer turns to streams, and when it turns back.
#include <gtest/gtest-spi.h>

#include "net/link/datagram.hpp"
#include "tests/sim/fleets.hpp"

namespace kestrel::sim {
namespace {

using node::WayIn;

// Counts what a host sends by streams, and may police the rest.
class Firewall final : public Tap {
 public:
  bool on_send(Time now, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
    if (Streams::is_segment(datagram)) return ++segments > 0;
    if (free_at_ > now + depth) return false;
    free_at_ = std::max(free_at_, now) + gap;
    return true;
  }

  int segments = 0;
  Duration gap{}, depth = 1s;  // between datagrams, and of its bucket

 private:
  Time free_at_{};
};

class ByStreams : public testing::Test {
 protected:
  // One source, and a camp of that many behind one link.
  void start(std::uint32_t laptops, double mbit, double mb) {
    Scenario scenario = flat_fleet(1, laptops, 20, mb, 0);
    scenario.sites.push_back(
        {.name = "camp", .link = {.up_mbit = mbit, .down_mbit = mbit, .delay_ms = 25, .loss_percent = 10}});
    for (HostSpec& host : std::span(scenario.hosts).last(laptops)) host.site = 1, host.link.delay_ms = 1;
    fleet_.emplace(scenario);
    for (Host& host : fleet_->hosts()) host.dials_streams = true;
    fleet_->host(0).taps.push_back(&firewall_);
    ASSERT_TRUE(fleet_->prime());
  }
  void cut_udp(bool cut) {
    for (const std::uint32_t host : fleet_->scenario().hosts_with(Role::peer))
      fleet_->network().access(host).no_udp = cut;
  }
  bool comes_by(WayIn way, Duration within) {
    return fleet_->run_until(fleet_->now() + within, [&] { return fleet_->host(1).status().way_in == way; });
  }

  Firewall firewall_;
  std::optional<Simulation> fleet_;
};

TEST_F(ByStreams, TheCapOnSendingLeavesRoomForTheAcknowledgments) {
  constexpr double kCap = 25e3, kAcknowledgmentBytes = 52;
  start(1, 20, 60);
  cut_udp(true);
  Host& laptop = fleet_->host(1);
  laptop.config.up_bits_per_second = 8 * kCap;
  ASSERT_TRUE(comes_by(WayIn::tcp_for_blocked_udp, 30s));
  const auto sent = [&] {
    const Tally tally = laptop.tally();
    return static_cast<double>(tally.control_bytes_sent) +
           kAcknowledgmentBytes * static_cast<double>(tally.packets.received);
  };
  const double before = sent();
  fleet_->run_for(20s);
  EXPECT_LT(sent() - before, 20 * kCap);
  EXPECT_GT(sent() - before, 5 * kCap);
}

TEST_F(ByStreams, ACampWithNoUdpDrawsAboutOneCopyAndHearsOfLaterVersions) {
  start(4, 4, 12);
  cut_udp(true);
  ASSERT_TRUE(fleet_->finish());
  EXPECT_LT(fleet_->host(0).tally().data_bytes_sent, 1.4 * 12e6);
  fleet_->run_for(30min);
  fleet_->publish();
  EXPECT_TRUE(fleet_->run_until(fleet_->now() + 2min, [&] { return fleet_->host(4).reached.completed != kNever; }));
}

TEST_F(ByStreams, ALaptopLeavesUdpWhenItIsCutAndReturnsWithIt) {
  start(1, 4, 30);
  fleet_->run_for(5s);
  cut_udp(true);
  ASSERT_TRUE(comes_by(WayIn::tcp_for_blocked_udp, 5s));
  const double share = fleet_->host(1).share();
  fleet_->run_for(10s);
  EXPECT_GT(fleet_->host(1).share(), share + 0.03);
  cut_udp(false);
  ASSERT_TRUE(comes_by(WayIn::udp, 15s));
  fleet_->run_for(10s);
  const int segments = firewall_.segments;
  EXPECT_TRUE(fleet_->finish());
  EXPECT_EQ(firewall_.segments, segments);
}

TEST_F(ByStreams, PolicedUdpIsLeftUntilTheBundleIsThere) {
  firewall_.gap = 80ms;
  start(1, 4, 12);
  ASSERT_TRUE(comes_by(WayIn::tcp_for_slow_udp, 15s));
  EXPECT_TRUE(fleet_->run_until(fleet_->now() + 90s, [&] { return fleet_->host(1).reached.completed != kNever; }));
  EXPECT_TRUE(comes_by(WayIn::udp, 5s));
}

// It leaves 20 packets a second, so the peer soon sends few enough to lose little.
TEST_F(ByStreams, AreTriedBehindAPolicerWithASmallBucket) {
  firewall_.gap = 50ms;
  firewall_.depth = 40ms;
  start(1, 20, 24);
  ASSERT_TRUE(comes_by(WayIn::tcp_for_slow_udp, 40s));
  EXPECT_TRUE(fleet_->run_until(fleet_->now() + 2min, [&] { return fleet_->host(1).reached.completed != kNever; }));
}

// A known issue: under such a cap, a link is seldom measured whether it is policed or not.
TEST_F(ByStreams, AreNotYetTriedThereUnderASmallCap) {
  firewall_.gap = 50ms;
  firewall_.depth = 40ms;
  start(1, 20, 24);
  fleet_->host(1).config.down_bits_per_second = 1.5e6;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(comes_by(WayIn::tcp_for_slow_udp, 5min)), "comes_by");
}

TEST_F(ByStreams, TheyAreLeftOnceTheyAreNoFaster) {
  firewall_.gap = 80ms;
  start(1, 4, 40);
  ASSERT_TRUE(comes_by(WayIn::tcp_for_slow_udp, 15s));
  fleet_->run_for(20s);
  fleet_->apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, 0.03}}});
  EXPECT_TRUE(comes_by(WayIn::udp, 40s));
}

TEST_F(ByStreams, AThinLinkIsTriedOnceAndThenLeftToUdp) {
  start(1, 0.5, 45);
  ASSERT_TRUE(comes_by(WayIn::tcp_for_slow_udp, 30s));
  ASSERT_TRUE(comes_by(WayIn::udp, 20s));
  EXPECT_FALSE(comes_by(WayIn::tcp_for_slow_udp, 45 * 25s));  // for each MB
  EXPECT_EQ(fleet_->host(1).share(), 1);
}

TEST_F(ByStreams, ASlowSourceIsNoReasonForThem) {
  start(1, 20, 45);
  fleet_->apply({.action = Action::set, .hosts = {0}, .to = {{&LinkSpec::up_mbit, 1}}});
  fleet_->run_for(1min);
  EXPECT_GT(fleet_->host(1).share(), 0.1);
  EXPECT_EQ(firewall_.segments, 0);
}

TEST_F(ByStreams, NorIsACappedSourceThatACrowdSharesOverLossyLinks) {
  Scenario scenario = flat_fleet(1, 12, 10, 45, 30);
  scenario.hosts[0].up_cap_mbit = 1;
  fleet_.emplace(scenario);
  fleet_->network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 0 || to == 0; };
  for (Host& host : fleet_->hosts()) host.dials_streams = true;
  ASSERT_TRUE(fleet_->prime());
  const auto tries = [](const Host& host) { return host.status().way_in == WayIn::tcp_for_slow_udp; };
  EXPECT_FALSE(fleet_->run_until(fleet_->now() + 90s, [&] { return std::ranges::any_of(fleet_->hosts(), tries); }));
}

TEST_F(ByStreams, NorIsATinyCapOfItsOwnOnALossyLink) {
  Scenario scenario = flat_fleet(1, 1, 10, 45, 30);
  scenario.hosts[1].down_cap_mbit = 0.04;
  fleet_.emplace(scenario);
  fleet_->host(1).dials_streams = true;
  ASSERT_TRUE(fleet_->prime());
  EXPECT_FALSE(comes_by(WayIn::tcp_for_slow_udp, 90s));
}

TEST_F(ByStreams, NeighboursWithThinUplinksAreNoReasonForThem) {
  Scenario scenario = flat_fleet(1, 30, 10, 45, 20);
  for (const std::uint32_t peer : scenario.hosts_with(Role::peer)) scenario.hosts[peer].link.up_mbit = 0.3;
  fleet_.emplace(scenario);
  for (Host& host : fleet_->hosts()) host.dials_streams = true;
  fleet_->host(0).taps.push_back(&firewall_);
  ASSERT_TRUE(fleet_->prime());
  fleet_->run_for(20s);
  EXPECT_EQ(firewall_.segments, 0);
}

TEST_F(ByStreams, NoneIsDialledWhileUdpServes) {
  start(6, 8, 20);
  ASSERT_TRUE(fleet_->finish());
  fleet_->run_for(1h);
  EXPECT_EQ(firewall_.segments, 0);
}

TEST_F(ByStreams, NoneIsDialledByAnIdleLaptopForAFewLostPings) {
  start(1, 8, 1);
  ASSERT_TRUE(fleet_->finish());
  for (int spell = 0; spell < 40; ++spell) {
    cut_udp(spell % 2 == 0);
    fleet_->run_for(7s);
  }
  EXPECT_EQ(firewall_.segments, 0);
}

// Known to be slow: UDP passes here, but its first answer takes 4 s.
TEST(Streams, AreStillTriedBehindASlowHandshake) {
  Scenario scenario = flat_fleet(1, 1, 2, 1, 0);
  scenario.hosts[1].link.delay_ms = 2000;
  Firewall firewall;
  Simulation fleet(scenario);
  fleet.host(1).taps.push_back(&firewall);
  fleet.host(1).dials_streams = true;
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(firewall.segments, 0), "segments");
}

// Known to be slow.
TEST_F(ByStreams, AreStillTriedAfterAFewSecondsOfLostPings) {
  start(1, 4, 12);
  fleet_->run_for(5s);
  cut_udp(true);
  fleet_->run_for(4s);
  cut_udp(false);
  ASSERT_TRUE(comes_by(WayIn::udp, 15s));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(firewall_.segments, 0), "segments");
}

// A known issue. These streams have a fixed window, so they take 2.3 times as long where real TCP takes 1.7.
TEST(Streams, DoNotYetKeepTheFifthPromiseOnALongRoundTrip) {
  const auto seconds = [](double loss_percent) {
    Scenario scenario = flat_fleet(3, 1, 10, 20, 0);
    scenario.hosts[3].link.loss_percent = loss_percent;
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 150;
    Simulation fleet(scenario);
    for (Host& host : fleet.hosts()) host.dials_streams = true;
    fleet.network().access(3).no_udp = true;
    EXPECT_TRUE(fleet.prime() && fleet.finish());
    return fleet.seconds(fleet.host(3).reached.completed);
  };
  const double ratio = seconds(30) / seconds(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(ratio, 1.5), "ratio");
}

#ifdef NDEBUG  // too dear with sanitizers
TEST(Streams, ServeACrowdAtOnce) {
  constexpr std::uint32_t kLaptops = 300;
  Scenario scenario = flat_fleet(1, kLaptops, 1000, 0.1, 0);
  for (const std::uint32_t host : scenario.hosts_with(Role::peer)) {
    scenario.sites.push_back({.name = fmt::format("hotel{}", host)});
    scenario.hosts[host].site = host;
    scenario.hosts[host].start_s = 0.05 * host;
  }
  Simulation fleet(scenario);
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 0 || to == 0; };
  for (Host& host : fleet.hosts()) host.dials_streams = true;
  fleet.network().access(0).no_udp = true;
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(30s);
  const auto is_served = [](const Host& host) { return host.reached.completed != kNever; };
  EXPECT_GE(std::ranges::count_if(fleet.hosts(), is_served), kLaptops);
}
#endif

// In a crowd the first contact is swamped, and its word may be slower to come through the others than its data.
TEST(Streams, AreNotTriedWhileDataComesByUdp) {
  struct NoCensus final : Tap {
    bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
      constexpr std::size_t kMessageAt = 6;
      return link::Kind{datagram[0]} != link::Kind::sealed ||
             link::channel_of(datagram[kMessageAt]) != link::Channel::census;
    }
  } no_census;
  Firewall firewall;
  Simulation fleet(flat_fleet(1, 2, 2, 8, 0));
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from == 1 || to == 1; };
  fleet.host(1).taps.push_back(&no_census);
  fleet.host(2).taps.push_back(&firewall);
  fleet.host(2).dials_streams = true;
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(10ms);
  fleet.host(2).post(fleet.now(),
                     [&](node::Node& node, Time now) { node.add_saved(now, {fleet.network().address(1)}); });
  fleet.run_for(15s);
  EXPECT_GT(fleet.host(2).share(), 0.2);
  EXPECT_EQ(firewall.segments, 0);
}

// A path that loses most packets looks like a policer for the seconds in which its rate is still being found.
TEST(Streams, AreNotTriedForASlowStartOnALossyPath) {
  Scenario scenario = flat_fleet(1, 1, 20, 24, 0);
  scenario.hosts[1].link = {.up_mbit = 8, .down_mbit = 8, .delay_ms = 80, .loss_percent = 63};
  Firewall firewall;
  Simulation fleet(scenario);
  fleet.host(1).dials_streams = true;
  fleet.host(1).taps.push_back(&firewall);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(20s);
  EXPECT_GT(fleet.host(1).share(), 0.1);
  EXPECT_EQ(firewall.segments, 0);
}

// It never gets past a trickle, but unlike a policer it loses the start of a batch as often as the end.
TEST(Streams, AreNotTriedOnAPathThatIsSlowAndLossy) {
  Scenario scenario = flat_fleet(1, 1, 20, 24, 0);
  scenario.hosts[1].link = {.up_mbit = 4, .down_mbit = 4, .delay_ms = 40, .loss_percent = 66};
  Firewall firewall;
  Simulation fleet(scenario);
  fleet.host(1).dials_streams = true;
  fleet.host(1).taps.push_back(&firewall);
  ASSERT_TRUE(fleet.prime());
  fleet.run_for(30s);
  EXPECT_GT(fleet.host(1).share(), 0.1);
  EXPECT_EQ(firewall.segments, 0);
}

// Host 1 is the fleet's second first contact. It shares a firewall with host 2, which is of another site.
class BehindOneFirewall : public testing::Test {
 protected:
  static Scenario scenario() {
    Scenario scenario = flat_fleet(1, 2, 10, 8, 0);
    for (const std::uint32_t host : {1, 2}) {
      scenario.sites.push_back({.name = fmt::format("site{}", host)});
      scenario.hosts[host].site = host;
    }
    return scenario;
  }
  void SetUp() override {
    for (Host& host : fleet_.hosts()) host.dials_streams = true;
    ASSERT_TRUE(fleet_.prime());
    for (const std::uint32_t host : {1, 2})
      fleet_.host(host).set_contacts({fleet_.network().address(0), fleet_.network().address(1)});
  }
  void cut_udp(bool cut) { fleet_.network().access(0).no_udp = cut; }
  bool both(Duration within, const std::function<bool(const Host&)>& test) {
    return fleet_.run_until(fleet_.now() + within, [&] { return test(fleet_.host(1)) && test(fleet_.host(2)); });
  }

  Simulation fleet_{scenario()};
};

TEST_F(BehindOneFirewall, TwoPeersTurnToStreamsAndBack) {
  cut_udp(true);
  EXPECT_TRUE(both(40s, [](const Host& host) { return host.share() == 1; }));
  fleet_.run_for(1h);
  fleet_.publish();
  fleet_.run_for(1s);
  EXPECT_TRUE(both(40s, [](const Host& host) { return host.reached.completed != kNever; }));
  cut_udp(false);
  EXPECT_TRUE(both(15min, [](const Host& host) { return host.status().way_in == WayIn::udp; }));
}

TEST_F(BehindOneFirewall, ThatPassesNothingTheyUseASecondUplink) {
  struct Wall final : Tap {
    bool on_send(Time /*now*/, Host& /*host*/, const link::Address& to, Bytes& /*datagram*/) override {
      return to.ip != source.ip || to.way == 2;
    }
    link::Address source;
  } wall;
  wall.source = fleet_.network().address(0);
  for (const std::uint32_t host : {1, 2}) fleet_.host(host).taps.push_back(&wall);
  fleet_.host(1).set_uplinks({{1, false}, {2, false}});
  EXPECT_TRUE(both(2min, [](const Host& host) { return host.share() == 1; }));
}

TEST_F(BehindOneFirewall, TheyDoSoWhenItComesUpInADownload) {
  ASSERT_TRUE(both(30s, [](const Host& host) { return host.share() > 0.1; }));
  cut_udp(true);
  EXPECT_TRUE(both(40s, [](const Host& host) { return host.share() == 1; }));
}

// As where a name has an IPv6 address, and the network carries none.
TEST(Streams, AreNotKeptForASilentAddressOfAFirstContactThatAnswersAtAnother) {
  Scenario scenario = flat_fleet(2, 1, 10, 1, 0);
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  struct NoUdpToSecondAddress final : Tap {
    bool on_send(Time /*now*/, Host& /*host*/, const link::Address& to, Bytes& datagram) override {
      segments += Streams::is_segment(datagram) ? 1 : 0;
      return to != second || Streams::is_segment(datagram);
    }
    link::Address second;
    int segments = 0;
  } wall;
  wall.second = fleet.network().address(1);
  wall.second.ip[10] = 0xfe;
  fleet.host(0).taps.push_back(&wall);
  fleet.host(0).dials_streams = true;
  fleet.host(0).set_contacts({wall.second, fleet.network().address(1)});
  fleet.run_for(5min);
  ASSERT_GT(std::exchange(wall.segments, 0), 0);
  fleet.run_for(1h);
  EXPECT_EQ(wall.segments, 0);
}

TEST(Streams, ThatAnswerLaterThanUdpAreClosed) {
  struct Gate final : Tap {
    bool on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) override {
      return Streams::is_segment(datagram) ? passes_streams : passes_udp;
    }
    bool passes_udp = false, passes_streams = false;
  } first, second;
  Firewall firewall;
  Simulation fleet(flat_fleet(2, 1, 2, 8, 0));
  ASSERT_TRUE(fleet.prime());
  fleet.host(0).taps.push_back(&first);
  fleet.host(1).taps.push_back(&second);
  fleet.host(2).taps.push_back(&firewall);
  fleet.host(2).dials_streams = true;
  ASSERT_TRUE(fleet.run_until(fleet.now() + 10s, [&] { return firewall.segments > 0; }));
  first.passes_udp = true;
  ASSERT_TRUE(fleet.run_until(fleet.now() + 10s, [&] { return fleet.host(2).share() > 0; }));
  second.passes_streams = true;
  fleet.run_for(3s);
  second.passes_udp = true;
  fleet.run_for(12s);
  const int segments = firewall.segments;
  EXPECT_TRUE(fleet.finish());
  EXPECT_EQ(firewall.segments, segments);
}

}  // namespace
}  // namespace kestrel::sim
