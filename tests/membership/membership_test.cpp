#include <gtest/gtest.h>

#include "net/link/datagram.hpp"
#include "tests/membership/fleet.hpp"

namespace kestrel::membership::testing {
namespace {

std::uint32_t number_of(const Member& member) { return testing::number_of(member.address()); }

void expect_sound(Fleet& fleet) {
  const auto degrees = fleet.degrees();
  EXPECT_GE(degrees.front(), 28);
  EXPECT_LE(degrees.back(), Membership::kLimit);
  EXPECT_GT(fleet.hops_from(fleet.members.begin()->first), 0);
}

TEST(Membership, PeersThatStartTogetherFormAWellMixedGraph) {
  for (const std::uint32_t contacts : {1U, 3U}) {
    Fleet fleet(contacts);
    fleet.start_all(600);
    fleet.net.run(2s);
    EXPECT_GE(fleet.degrees()[6], 16);
    fleet.net.run(8s);
    expect_sound(fleet);
    EXPECT_LE(fleet.hops_from(0), 3);
    EXPECT_LT(fleet.memory_of_walk(), 0.7);
  }
}

TEST(Membership, ASmallFleetIsFullyConnectedAndThenNearlySilent) {
  Fleet fleet(1);
  fleet.start_all(8);
  fleet.net.run(5s);
  EXPECT_EQ(fleet.degrees().front(), 7);
  fleet.net.run(5min);
  const double sent = fleet.bytes_sent_each();
  fleet.net.run(10min);
  EXPECT_LT((fleet.bytes_sent_each() - sent) / 600, 100);
}

TEST(Membership, ASettledFleetKeepsItsConnections) {
  Fleet fleet;
  fleet.start_all(100);
  fleet.net.run(2min);
  const auto median_connects = [&] { return fleet.sorted([](const Member& member) { return member.connects; })[50]; };
  const double before = median_connects();
  fleet.net.run(5min);
  EXPECT_LE(median_connects(), before + 1);
}

TEST(Membership, PeersThatComeOneByOneAllGetTheirShare) {
  Fleet fleet(1);
  for (std::uint32_t number = 0; number < 250; ++number) {
    fleet.start(number);
    fleet.net.run(3s);
  }
  fleet.net.run(10s);
  expect_sound(fleet);
  EXPECT_LT(fleet.memory_of_walk(), 0.7);
}

TEST(Membership, AContactThatStartsLateIsFound) {
  Fleet fleet(1);
  const Member& early = fleet.start(1);
  fleet.net.run(1h);
  EXPECT_TRUE(early.neighbours.empty());
  fleet.start(0);
  EXPECT_TRUE(fleet.net.run_until([&] { return !early.neighbours.empty(); }, 20s));
}

TEST(Membership, ReplacesDeadNeighboursAndOutlivesEveryContact) {
  Fleet fleet;
  fleet.start_all(200);
  fleet.net.run(20s);
  std::erase_if(fleet.members, [](const auto& entry) { return entry.first < 3 || entry.first % 2 == 0; });
  fleet.net.run(1min);
  expect_sound(fleet);

  const auto saved = fleet.members.at(51).membership.worth_saving();
  Member& restarted = fleet.start(51);
  restarted.membership.add_saved(fleet.net.now, saved);
  restarted.attend();
  fleet.net.run(2s);
  EXPECT_GE(restarted.neighbours.size(), 20U);
}

TEST(Membership, RejoinsSoonAfterHoursAsleepWithNoContactLeft) {
  Fleet fleet(1);
  fleet.start_all(20);
  fleet.net.run(10s);
  fleet.members.erase(0);
  Member& sleeper = fleet.members.at(7);
  sleeper.asleep = true;
  fleet.net.run(2h);
  sleeper.asleep = false;
  sleeper.attend();
  EXPECT_TRUE(sleeper.neighbours.empty());
  fleet.net.run(3s);
  EXPECT_GE(sleeper.neighbours.size(), 12U);
}

TEST(Membership, ALongPartitionHeals) {
  for (const std::uint32_t contacts_alive : {0U, 1U}) {
    Fleet fleet(1);
    fleet.start_all(120);
    fleet.net.run(10s);
    if (contacts_alive == 0) fleet.members.erase(0);
    fleet.net.filter = [](const Datagram& d) { return testing::number_of(d.from) % 2 == testing::number_of(d.to) % 2; };
    fleet.net.run(10min);
    ASSERT_EQ(fleet.hops_from(1), -1);
    fleet.net.filter = {};
    fleet.net.run(10s);
    expect_sound(fleet);
    EXPECT_LT(fleet.memory_of_walk(), 0.8);
  }
}

TEST(Membership, HalvesThatNeverMetMergeThroughTheirContacts) {
  Fleet fleet(2);
  fleet.net.filter = [](const Datagram& d) { return testing::number_of(d.from) % 2 == testing::number_of(d.to) % 2; };
  fleet.start_all(120);
  fleet.net.run(5min);
  ASSERT_EQ(fleet.hops_from(1), -1);
  fleet.net.filter = {};
  fleet.net.run(1min);
  expect_sound(fleet);
  EXPECT_LT(fleet.memory_of_walk(), 0.9);
}

TEST(Membership, LabelledSitesOfAnySizeFindThemselvesAndKeepNeighboursOutside) {
  const auto site_of = [](std::uint32_t number) {
    return number % 80 == 9 ? "small" : number < 200 ? "large" : "rest";
  };
  Fleet fleet;
  fleet.start_all(800, site_of);
  fleet.net.run(5s);
  for (const auto& entry : fleet.members) {
    const std::string_view site = site_of(entry.first);
    const std::size_t inside = entry.second.count([&](std::uint32_t other) { return site_of(other) == site; });
    EXPECT_GE(inside, site == "small" ? 9U : 20U) << entry.first;
    // The rest outnumber all others three to one, so a full share outside for each would overload those.
    EXPECT_GE(entry.second.neighbours.size() - inside, site == "rest" ? 4U : 10U) << entry.first;
  }
}

// Candidates seek the gateway to watch it, and take it for dead if they do not hear from it.
TEST(Membership, AFullGatewayKeepsAMemberThatSeeksItUntilItsStandingIsKnown) {
  Fleet fleet(1, {.bits_per_second = 100e6, .delay = {.fixed = 1ms}});
  fleet.start_all(29, [](std::uint32_t) { return "camp"; });
  fleet.net.run(10s);
  Member& gateway = fleet.members.at(0);
  ASSERT_EQ(gateway.neighbours.size(), 28);
  for (const auto& [connection, other] : gateway.neighbours)
    gateway.membership.set_standing(fleet.net.now, connection, {.near = true, .trading = true});
  gateway.membership.set_post(fleet.net.now, Post::gateway);

  fleet.contacts.clear();
  Member& candidate = fleet.start(29, "camp");
  candidate.membership.seek(fleet.net.now, gateway.endpoint.id(), gateway.address());
  candidate.attend();
  fleet.net.run(300ms);
  EXPECT_EQ(gateway.neighbours.size(), 29);
  fleet.net.run(4s);
  EXPECT_EQ(gateway.neighbours.size(), 28);
}

TEST(Membership, NearNeighboursPassOnTheirNearNeighbours) {
  const auto in_site = [](std::uint32_t number) { return number % 40 == 5; };
  Fleet fleet;
  fleet.start_all(400);
  for (auto& [number, member] : fleet.members) {
    if (in_site(number)) member.is_near = in_site;
  }
  fleet.net.run(10s);
  for (std::uint32_t number = 5; number + 40 < 400; number += 40) {  // a chain, as a LAN beacon or chance might give
    fleet.members.at(number).membership.add_nearby(address_of(number + 40));
    fleet.members.at(number).attend();
  }
  fleet.net.run(20s);
  for (std::uint32_t number = 5; number < 400; number += 40) EXPECT_EQ(fleet.members.at(number).count(in_site), 9U);
}

TEST(Membership, PeersBehindNatGetTheirShareAndFewDialsOfThemAreInVain) {
  Fleet fleet;
  fleet.start_all(200);
  const auto hidden = [](std::uint32_t number) { return number >= 3 && number < 200 && number % 2 == 0; };
  for (auto& [number, member] : fleet.members) {
    if (hidden(number)) member.hide_behind_nat(fleet.contacts);
  }
  fleet.net.run(1min);
  expect_sound(fleet);

  std::set<std::pair<link::Address, link::Address>> dials, connections;
  for (std::uint32_t number = 200; number < 300; ++number) {
    if (number == 280) {
      fleet.net.filter = [&](const Datagram& d) {
        const auto kind = static_cast<link::Kind>(d.bytes[0]);
        if (testing::number_of(d.from) < 280) return true;
        if (kind == link::Kind::initiation) dials.emplace(d.from, d.to);
        if (kind == link::Kind::sealed) connections.emplace(d.from, d.to);
        return true;
      };
    }
    fleet.start(number);
    fleet.net.run(2s);
  }
  const auto wasted = std::ranges::count_if(
      dials, [&](const auto& dial) { return hidden(testing::number_of(dial.second)) && !connections.contains(dial); });
  EXPECT_LT(wasted * 10, std::ssize(dials));
}

TEST(Membership, AStarvedPeerTriesOtherNeighbours) {
  Fleet fleet;
  fleet.start_all(200);
  fleet.net.run(1min);
  Member& starved = fleet.members.at(100);
  const std::size_t before = starved.connects;
  starved.membership.set_need(Need::starved);
  fleet.net.run(2min);
  EXPECT_GE(starved.connects, before + 16);
  EXPECT_LE(starved.neighbours.size(), Membership::kFull);
}

TEST(Membership, AStrayBehindManyLossyHopsGoesOnAskingAfterAnAnswerThatNamedNobody) {
  constexpr std::uint32_t kStray = 1;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    Fleet fleet(1, kFieldLink, seed);
    fleet.start(0);
    Member& stray = fleet.start(kStray);
    stray.membership.set_need(Need::more);
    fleet.net.run(20s);
    // Nobody can dial it, and one round trip in fifty to its contact succeeds.
    fleet.net.filter = [&](const Datagram& d) {
      const std::uint32_t from = testing::number_of(d.from), to = testing::number_of(d.to);
      if (from + to == kStray) return fleet.net.random.below(5) == 0;
      return to != kStray || link::Kind{d.bytes[0]} != link::Kind::initiation;
    };
    for (std::uint32_t number = 2; number < 10; ++number) fleet.start(number);
    fleet.net.run(1min);
    EXPECT_GE(stray.neighbours.size(), 4U) << seed;
  }
}

TEST(Membership, SeekGetsIntoAFullPeer) {
  Fleet fleet(1, {.delay = {.fixed = 50ms}});
  fleet.start_all(150);
  fleet.net.run(2s);
  Member& full = fleet.members.at(0);
  ASSERT_GE(full.neighbours.size(), Membership::kFull);
  Member& seeker = std::ranges::find_if(fleet.members, [](const auto& entry) {
                     return entry.first != 0 && entry.second.count([](std::uint32_t n) { return n == 0; }) == 0;
                   })->second;
  seeker.membership.seek(fleet.net.now, full.endpoint.id(), full.address());
  seeker.attend();
  fleet.net.run(500ms);
  EXPECT_EQ(full.count([&](std::uint32_t n) { return n == number_of(seeker); }), 1);
}

// Each small version is a first copy, which earns less than a restart costs. So the source is in debt throughout.
TEST(Membership, ALoneLaptopIsSoonBackAfterEachRestartThoughTheSourceIsInDebt) {
  Fleet fleet(1, {.bits_per_second = 40e6, .delay = {.fixed = 1ms}});
  Member& source = fleet.start(0, link::testing::config_of(0, 255, false));
  source.membership.set_upload(fleet.net.now, {.children = 1, .source_bytes = 1, .source_edition = 1});
  for (std::uint8_t life = 0; life < 250; ++life) {
    const Member& laptop = fleet.start(1, link::testing::config_of(1, life, false));
    const Time started_at = fleet.net.now;
    while (laptop.connects == 0 && fleet.net.now < started_at + 10min) fleet.net.run(10ms);
    EXPECT_LT(to_seconds(fleet.net.now - started_at), 3) << int{life};
    fleet.net.run(from_seconds(life % 2 == 0 ? 0.1 : 40 * fleet.net.random.uniform()));
  }
}

TEST(Guestbook, IsBoundedAndForgets) {
  Guestbook book;
  const Time start{1h};
  const auto add = [&](Time at, std::uint32_t number, Locality locality) {
    book.add(at, {.address = address_of(number)}, locality);
  };
  add(start, 0, 77);
  for (std::uint32_t i = 1; i < Guestbook::kGuestsMax; ++i) add(start + 1min, i, i % 50);
  ASSERT_EQ(book.in_locality(77, 9).size(), 1U);
  EXPECT_EQ(book.in_locality(77, 9)[0]->record.address, address_of(0));
  EXPECT_EQ(book.count_since(start + 1min), Guestbook::kGuestsMax - 1);
  add(start + 1min, 1, 78);
  EXPECT_TRUE(book.in_locality(77, 9).empty());
  EXPECT_EQ(book.in_locality(3, 9).size(), 9U);
  book.forget_old(start + 1h);
  EXPECT_TRUE(book.in_locality(3, 9).empty());
}

}  // namespace
}  // namespace kestrel::membership::testing
