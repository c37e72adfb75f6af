// What a revocation or a replaced key does to a fleet at work. The fault suite mixes these with other faults.
#include "net/trust/gate.hpp"
#include "sim/faults/seed.hpp"
#include "tests/sim/channel.hpp"
#include "tests/trust/office.hpp"

namespace kestrel::sim {
namespace {

using trust::testing::id;

// Host 0 revokes one host, and lists the others and `absent` more machines.
trust::SharedRecords revoke(Simulation& fleet, std::uint32_t thief, std::size_t absent = 0) {
  trust::Decision decision{.join = id(std::to_string(thief)),
                           .listed = trust::testing::crowd(absent),
                           .revoked = {fleet.host(thief).status().id}};
  const trust::SharedRecords before = fleet.host(0).status().trust;
  for (const Host& host : fleet.hosts()) {
    if (before->is_open()) decision.listed.push_back(host.status().id);
  }
  trust::SharedRecords records = before->after(decision, Content::publisher_key()).value();
  fleet.host(0).post(fleet.now(),
                     [&](node::Node& node, Time now) { node.gate().offer(now, to_bytes(records->bytes())); });
  return records;
}

std::size_t have_heard(Simulation& fleet, const trust::SharedRecords& records) {
  return std::ranges::count_if(fleet.hosts(),
                               [&](const Host& host) { return host.status().trust->summary() == records->summary(); });
}

double bytes_per_host(Simulation& fleet, Duration during) {
  double bytes = 0;
  for (const Host& host : fleet.hosts()) bytes -= host.tally().control_bytes_sent;
  fleet.run_for(during);
  for (const Host& host : fleet.hosts()) bytes += host.tally().control_bytes_sent;
  return bytes / fleet.hosts().size();
}

TEST(Revocation, ReachesARestingFleetThroughLossAndTheNextCostsLittle) {
  Simulation fleet(flat_fleet(1, 40, 20, 0.1));
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  fleet.run_for(5min);
  for (const auto& [thief, absent, bytes_max] : {std::tuple{7U, 5000U, 400e3}, {8U, 0U, 50e3}}) {
    const trust::SharedRecords records = revoke(fleet, thief, absent);
    EXPECT_LT(bytes_per_host(fleet, 2min), bytes_max);
    // A machine that is shut out hears when it next dials.
    EXPECT_GE(have_heard(fleet, records), fleet.hosts().size() - records->revoked().size());
  }
}

TEST(Revocation, InMidCastLeavesTheThiefWithADeadKey) {
  Simulation fleet(one_channel(8, 10));
  ASSERT_TRUE(fleet.prime());
  Host& thief = fleet.host(3);
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return thief.share() > 0.3; }));
  ASSERT_EQ(thief.status().bundles.at(0).cast, cast::Part::member);
  const std::uint64_t cast_before = fleet.host(4).status().bundles.at(0).packets.cast;
  revoke(fleet, thief.index());
  fleet.run_for(1min);
  EXPECT_LT(thief.share(), 0.6);
  for (const Host& host : fleet.hosts()) EXPECT_EQ(host.reached.completed == kNever, &host == &thief);
  EXPECT_GT(fleet.host(4).status().bundles.at(0).packets.cast, 3 * cast_before / 2);
}

TEST(Revocation, HoldsAtAPeerThatHasTheVersionAndHasLostItsRecords) {
  Scenario scenario = flat_fleet(1, 2, 20, 0.1);
  scenario.payloads = true;
  Simulation fleet(scenario);
  Host &honest = fleet.host(1), &thief = fleet.host(2);
  ASSERT_TRUE(fleet.prime() && fleet.finish());
  dynamic_cast<RealContent&>(fleet.content()).trust = revoke(fleet, thief.index());
  thief.kill(fleet.now());
  fleet.publish();
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return honest.reached.completed != kNever; }));

  // A simulated host saves no records.
  fleet.network().reaches = [](std::uint32_t from, std::uint32_t to) { return from != 0 && to != 0; };
  fleet.apply({.action = Action::kill, .for_s = 1, .hosts = {1, 2}});
  thief.set_contacts({fleet.network().address(1)});
  fleet.run_for(2min);
  EXPECT_TRUE(honest.status().lacks_trust_records);
  fleet.network().reaches = {};
  fleet.run_for(2min);
  EXPECT_FALSE(honest.status().lacks_trust_records);
  EXPECT_EQ(thief.status().bundles.at(0).head->number, 1);
}

TEST(Revocation, OfAKeyStopsTheFetchingOfItsVersionAndTheNextOneArrives) {
  Scenario scenario = flat_fleet(1, 3, 1, 2, 0);
  scenario.payloads = true;
  Simulation fleet(scenario);
  ASSERT_TRUE(fleet.prime());
  ASSERT_TRUE(fleet.run_until(fleet.now() + 1min, [&] { return fleet.host(1).share() > 0.2; }));
  auto& content = dynamic_cast<RealContent&>(fleet.content());
  content.key = trust::testing::secret("new");
  const trust::Decision decision{.join = id("join"),
                                 .listed = {fleet.host(0).status().id, fleet.host(1).status().id,
                                            fleet.host(2).status().id, fleet.host(3).status().id},
                                 .charter = trust::sign_charter(Content::publisher_key(), id("recovery")),
                                 .publisher = id("new"),
                                 .retired = Content::publisher()};
  content.trust = fleet.host(0).status().trust->after(decision, trust::testing::secret("recovery")).value();
  fleet.host(1).config.papers.records = content.trust;
  fleet.apply({.action = Action::kill, .for_s = 0, .hosts = {1}});
  fleet.run_for(2min);
  for (const Host& host : fleet.hosts()) {
    EXPECT_EQ(host.reached.completed == kNever, host.index() > 0);
    EXPECT_EQ(host.status().bundles.at(0).obstacle, census::Obstacle::untrusted);
  }
  fleet.publish();
  EXPECT_TRUE(fleet.finish());
}

class Thefts : public testing::TestWithParam<int> {};
TEST_P(Thefts, GainNothingUnderFaults) {
  for (const char* situation : {"revocation", "stolen_key"})
    EXPECT_THAT(run_seed(GetParam(), {.only = {situation}}).violations, testing::IsEmpty()) << situation;
}
INSTANTIATE_TEST_SUITE_P(Seed, Thefts, testing::Range(5, 15), testing::PrintToStringParamName());

}  // namespace
}  // namespace kestrel::sim
