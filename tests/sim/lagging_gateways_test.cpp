// A camp goes by what its gateway delivers. All times are virtual.
#include "tests/sim/open_issues.hpp"

#ifdef NDEBUG  // too dear with sanitizers
namespace kestrel::sim {
namespace {

constexpr std::uint32_t kFirst = 1;  // the laptop that starts before the others, and so is their gateway

// The laptops' own links would bring the bundle in 32 s.
Scenario camp_of_eight() {
  Scenario scenario = camp_behind_a_link(1, {.laptops = 8, .link_mbit = 180, .air_mbit = 240, .mb = 160});
  scenario.intake_cpu_ms_per_mb = 20;
  scenario.datagram_cpu_us = 15;
  for (HostSpec& laptop : std::span(scenario.hosts).subspan(kFirst)) {
    laptop.link.down_mbit = 60;
    laptop.link.loss_percent = 30;
    laptop.start_s = 1.5;
  }
  scenario.hosts[kFirst].start_s = 0;
  return scenario;
}

struct Outcome {
  double seconds = 0;  // until all but the first laptop had the bundle
  std::set<std::uint32_t> casters;
};

Outcome outcome_of(const Scenario& scenario) {
  Simulation fleet(scenario);
  EXPECT_TRUE(fleet.prime());
  Outcome outcome;
  for (; least_share(fleet, kFirst + 1) < 1 && outcome.seconds < 120; outcome.seconds += 0.5) {
    fleet.run_for(500ms);
    for (std::uint32_t host = kFirst; host < scenario.hosts.size() && outcome.seconds > 2; ++host) {
      for (const node::BundleStatus& bundle : fleet.host(host).status().bundles) {
        if (bundle.cast == cast::Part::caster && fleet.host(host).share() < 1) outcome.casters.insert(host);
      }
    }
  }
  return outcome;
}

TEST(LaggingGateway, CostsItsCampUnderAFifthWhateverItLacks) {
  const double healthy = outcome_of(camp_of_eight()).seconds;
  for (const auto& [means, value] : {std::pair{&HostSpec::cpu_percent, 10.0},
                                     {&HostSpec::disk_mb_s, 1.5},
                                     {&HostSpec::up_cap_mbit, 20.0},
                                     {&HostSpec::down_cap_mbit, 20.0}}) {
    Scenario scenario = camp_of_eight();
    scenario.hosts[kFirst].*means = value;
    EXPECT_LT(outcome_of(scenario).seconds, 1.2 * healthy) << value;
  }
}

TEST(LaggingGateway, GivesWayIfItsUplinkIsThin) {
  Scenario scenario = camp_of_eight();
  scenario.hosts[kFirst].link.up_mbit = 20;
  EXPECT_LT(outcome_of(scenario).seconds, 1.2 * outcome_of(camp_of_eight()).seconds);
}

TEST(LaggingGateway, GivesWayIfItsDownlinkIsThin) {
  Scenario scenario = camp_of_eight();
  scenario.hosts[kFirst].link.down_mbit = 20;
  EXPECT_LT(outcome_of(scenario).seconds, 45);
}

TEST(LaggingGateway, StaysIfOnlyTheCampsLinkIsThin) {
  for (const double jitter_ms : {0, 3}) {
    Scenario scenario = camp_of_eight();
    scenario.bundle.bytes /= 3;
    scenario.sites.back().link.down_mbit = 20;
    for (HostSpec& laptop : std::span(scenario.hosts).subspan(kFirst)) laptop.link.jitter_ms = jitter_ms;
    EXPECT_EQ(outcome_of(scenario).casters.size(), 1) << jitter_ms;
  }
}

TEST(LaggingGateway, StaysIfItIsWiredAndMembersSendNoFasterThanTheLink) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario = camp_behind_a_link(seed, {.laptops = 7, .link_mbit = 20, .air_mbit = 0, .mb = 60});
    scenario.sites.back().link.delay_ms = 100;
    for (HostSpec& host : std::span(scenario.hosts).subspan(kFirst)) host.link.up_mbit = host.link.down_mbit = 100;
    for (HostSpec& laptop : std::span(scenario.hosts).subspan(kFirst + 1))
      laptop.link.up_mbit = 20, laptop.link.loss_percent = 5;
    scenario.hosts[kFirst].link.wired = true;
    EXPECT_THAT(outcome_of(scenario).casters, testing::Each(kFirst)) << seed;
  }
}

// A known issue: a slow channel or slow members would look the same.
TEST(LaggingGateway, DoesNotYetGiveWayIfItsDownlinkIsThinAndItLosesNothing) {
  Scenario scenario = camp_of_eight();
  scenario.hosts[kFirst].link.down_mbit = 20;
  scenario.hosts[kFirst].link.loss_percent = 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(outcome_of(scenario).seconds, 45), "seconds");
}

// A known issue: jitter makes the probes unsure.
TEST(LaggingGateway, DoesNotYetGiveWayIfItsDownlinkIsThinInJitter) {
  expect_not_yet_at_least(1.0 / 45, [](std::uint64_t seed) {
    Scenario scenario = camp_of_eight();
    scenario.seed = seed;
    scenario.hosts[kFirst].link.down_mbit = 20;
    scenario.sites.back().link.jitter_ms = 5;
    return 1 / outcome_of(scenario).seconds;
  });
}

TEST(LaggingGateway, StaysWhereAllAreAsShort) {
  Scenario scenario = camp_of_eight();
  for (HostSpec& laptop : std::span(scenario.hosts).subspan(kFirst)) laptop.cpu_percent = 16, laptop.start_s = 0;
  EXPECT_EQ(outcome_of(scenario).casters.size(), 1);
}

// The camp's link could bring the bundle in 43 s.
TEST(LaggingGateway, GivesWayThoughItIsWired) {
  Scenario scenario = camp_behind_a_link(1, {.laptops = 3, .link_mbit = 150, .air_mbit = 300, .mb = 800});
  scenario.hosts[kFirst].link.wired = true;
  scenario.hosts[kFirst].disk_mb_s = 3;
  for (HostSpec& host : std::span(scenario.hosts).last(2)) host.link.loss_percent = 30;
  EXPECT_LT(outcome_of(scenario).seconds, 80);
}

// The first laptop's cap allows the bundle in 40 s. The others reach only a far source that would take 800. To that end
// the camp is two links of a chain, which have the same name.
TEST(LaggingGateway, ComesBackAndStaysIfTheOthersWayOutIsFarThinner) {
  // Others that lose nothing outscore it before it has lagged.
  for (const auto& [others, loss_percent, limit] : {std::tuple{1, 5, 60s}, {4, 5, 60s}, {4, 0, 75s}}) {
    for (std::uint64_t seed = 1; seed <= 2; ++seed) {
      Scenario scenario = camp_behind_a_link(seed, {.laptops = 1, .link_mbit = 100, .air_mbit = 0, .mb = 100});
      scenario.chain = Chain::sites;
      scenario.hosts.front().link.delay_ms = 30;
      scenario.sites.back().link.delay_ms = 0;
      scenario.sites.push_back(scenario.sites.back());
      HostSpec other = scenario.hosts[kFirst];
      other.site = 2;
      other.start_s = 5;
      other.link.loss_percent = loss_percent;
      scenario.add_hosts(others, other);
      scenario.add_hosts(1, {.group = "far", .role = Role::source, .site = 1, .link = {.up_mbit = 1, .delay_ms = 200}});
      scenario.hosts[kFirst].down_cap_mbit = 20;
      Simulation fleet(scenario);
      ASSERT_TRUE(fleet.prime());
      fleet.run_for(limit);
      EXPECT_EQ(least_share(fleet, kFirst), 1) << others << " others that lose " << loss_percent << "%, seed " << seed;
    }
  }
}

}  // namespace
}  // namespace kestrel::sim
#endif
