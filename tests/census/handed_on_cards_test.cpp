// Cards that many peers have come to keep cost a count little, and none of them is lost to it.
#include <gmock/gmock.h>

#include "fleet/census/saved.hpp"
#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

constexpr std::uint32_t kOffice = 0;

bool is_gone(const Record& record) { return record.entry.gone_since.has_value(); }

View count(
    Fleet& fleet, std::uint32_t watcher, Duration limit, const std::function<void()>& meanwhile = [] {}) {
  View view;
  for (const Time until = fleet.now() + limit; !view.settled && fleet.now() < until;) {
    fleet[watcher].census.watch(fleet.now());
    fleet.run_for(250ms);
    meanwhile();
    view = fleet[watcher].census.view(fleet.now());
  }
  return view;
}

std::uint64_t bytes_of_a_count(bool after_restarts) {
  constexpr std::uint32_t kPeers = 150;
  Fleet fleet({.peers = kPeers, .sites = 1, .dials = 6, .loss = 0.1, .rtt_max = 300ms});
  fleet.publisher = kOffice;
  Holding maps{.bundle = "maps", .number = 1, .total_bytes = 1000};
  fleet.holdings = [&](std::uint32_t, Time) { return std::vector{maps}; };
  for (std::uint32_t i = 1; after_restarts && i < kPeers; ++i) fleet.restart(i);
  fleet.run_for(1min);
  maps.verified = true;
  fleet.run_for(2min);
  const std::uint64_t before = fleet[kOffice].bytes_received;
  EXPECT_EQ(count(fleet, kOffice, 10min).rows.size(), kPeers);
  return fleet[kOffice].bytes_received - before;
}

TEST(HandedOnCards, CostACountOnlyACopyOrTwoEach) { EXPECT_LT(bytes_of_a_count(true), 3 * bytes_of_a_count(false)); }

// The office has seen these laptops finished. They then lost their copies and went off, with no anchor in reach.
// Several peers keep the good card of each, and only one or two the last.
class LaptopsThatAreOff : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::uint32_t kPeers = 40, kOff = 150;

  void prepare(bool ciphers = false) {
    fleet.emplace(FleetConfig{.peers = kPeers, .sites = 1, .rtt_min = 300ms, .ciphers = ciphers, .seed = GetParam()});
    for (std::uint32_t off = kPeers; off < kPeers + kOff; ++off) {
      const link::EndpointConfig config{.identity = crypto::sha256(as_bytes(Fleet::name_of(off))),
                                        .cryptography = ciphers ? link::Cryptography{} : sim::kNullCipher};
      const link::PeerId id = crypto::public_key(config.identity);
      PeerStatus status{.name = Fleet::name_of(off), .holdings = {{.bundle = "maps", .number = 1, .verified = true}}};
      CardSigner signer(id, config, {}, 1);
      const Entry good{.card = signer.describe(status).card, .gone_since = fleet->now()};
      (*fleet)[kOffice].census.restore(fleet->now(), Saved{.items = {{good}}}.encode(fleet->now()), 0s);
      status.holdings.front().verified = false;
      CardSigner restarted(id, config, {.starts = 2}, 2);
      const Entry last{.card = (off % 2 == 0 ? signer : restarted).describe(status).card, .gone_since = fleet->now()};
      for (int copy = 0; copy < 4; ++copy) files[any_laptop()].items.push_back({good});
      for (std::uint32_t copy = 0; copy <= off % 3 / 2; ++copy) {
        const std::uint32_t keeper = any_laptop();
        files[keeper].items.push_back({last});
        keepers_of[status.name].insert(keeper);
      }
    }
    for (std::uint32_t index = 1; index < kPeers; ++index) read_file(index);
    fleet->run_for(30s);
  }
  std::uint32_t any_laptop() { return static_cast<std::uint32_t>(1 + random.below(kPeers - 1)); }
  void read_file(std::uint32_t index) {
    (*fleet)[index].census.keepers().restore(fleet->now(), files[index].encode(fleet->now()), 0s);
  }
  void restart(std::uint32_t index) {
    fleet->restart(index);
    fleet->dial(index);
    read_file(index);
  }
  // Those that the view takes for finished, though some peer other than these keeps the last card.
  std::vector<std::string> missed_by(const View& view, const std::set<std::uint32_t>& excused = {}) {
    std::vector<std::string> names;
    for (const Row& row : view.rows) {
      if (row.status.all_ready() && !std::ranges::includes(excused, keepers_of[row.status.name]))
        names.push_back(row.status.name);
    }
    return names;
  }
  void expect_a_whole_count(const std::set<std::uint32_t>& excused = {}) {
    const View view = count(*fleet, kOffice, 2min);
    EXPECT_TRUE(view.settled);
    EXPECT_THAT(missed_by(view, excused), ::testing::IsEmpty());
  }

  std::optional<Fleet> fleet;
  Random random{GetParam()};
  std::map<std::uint32_t, Saved> files;
  std::map<std::string, std::set<std::uint32_t>> keepers_of;
};

TEST_P(LaptopsThatAreOff, AreCountedByTheirLastCards) {
  prepare();
  expect_a_whole_count();
}

TEST_P(LaptopsThatAreOff, AreCountedIfOnlyAnAnchorKeepsThemAndAPeerOnItsWayDies) {
  prepare();
  constexpr std::uint32_t kAnchor = 1;
  fleet->fades = [](std::uint32_t from, std::uint32_t to) { return from + to == kOffice + kAnchor; };
  Saved all;
  for (const auto& [index, file] : std::exchange(files, {}))
    std::ranges::copy(file.items, std::back_inserter(all.items));
  files[kAnchor] = all;
  fleet->publisher = kAnchor;
  for (std::uint32_t index = 1; index < kPeers; ++index) restart(index);
  for (int i = 0; i < 3; ++i) fleet->dial(kOffice);
  fleet->run_for(2min);

  std::optional<std::uint32_t> carrier;
  fleet->garble = [&](std::uint32_t index, Bytes& bytes) {
    const Message message = decode(fleet->now(), bytes).value();
    const auto* report = std::get_if<Report>(&message);
    if (!carrier && index != kOffice && report != nullptr && std::ranges::any_of(report->records, is_gone))
      carrier = index;
    if (index == kOffice && fleet->sender() == carrier && report != nullptr && !report->records.empty()) bytes.clear();
  };
  const View view = count(*fleet, kOffice, 2min, [&, looks = 0]() mutable {
    looks += carrier ? 1 : 0;
    if (looks == 12) fleet->kill(*carrier);
  });
  EXPECT_TRUE(view.settled);
  EXPECT_THAT(missed_by(view), ::testing::IsEmpty());
}

// Any peer may die just as a mention, a request or a card passes through it. Half come back at once.
TEST_P(LaptopsThatAreOff, AreCountedWhileKeepersAndParentsDieAndRestart) {
  prepare();
  std::set<std::uint32_t> doomed, struck;
  fleet->garble = [&](std::uint32_t index, Bytes& bytes) {
    const Message message = decode(fleet->now(), bytes).value();
    const auto* report = std::get_if<Report>(&message);
    const bool takes_part = report != nullptr ? std::ranges::any_of(report->records, is_gone)
                                              : std::holds_alternative<CardRequest>(message);
    if (takes_part && index != kOffice && struck.size() < 8 && random.chance(0.02) && struck.insert(index).second)
      doomed.insert(index);
  };
  const View view = count(*fleet, kOffice, 1min, [&] {
    for (const std::uint32_t index : std::exchange(doomed, {})) {
      random.chance(0.5) ? restart(index) : fleet->kill(index);
      fleet->dial(kOffice);  // as its membership would
    }
  });
  ASSERT_FALSE(struck.empty());
  EXPECT_TRUE(!view.settled || missed_by(view, struck).empty());

  fleet->garble = {};
  for (std::uint32_t index = 1; index < kPeers; ++index) fleet->is_up(index) ? fleet->dial(index) : restart(index);
  expect_a_whole_count(struck);
}

TEST_P(LaptopsThatAreOff, HoldUpTheCountWhileAKeeperThatMentionedThemIsAway) {
  prepare();
  fleet->garble = [&](std::uint32_t, Bytes& bytes) {
    if (std::holds_alternative<CardRequest>(decode(fleet->now(), bytes).value())) bytes.clear();
  };
  EXPECT_FALSE(count(*fleet, kOffice, 30s).settled);
  const std::uint32_t only_keeper = *keepers_of.at(Fleet::name_of(kPeers)).begin();
  fleet->kill(only_keeper);
  fleet->garble = {};
  EXPECT_FALSE(count(*fleet, kOffice, 2min).settled);
  restart(only_keeper);
  expect_a_whole_count();
}

TEST_P(LaptopsThatAreOff, HoldItUpOnlyForAWhileIfTheyHadFinished) {
  prepare();
  expect_a_whole_count();
  const std::uint32_t keeper = any_laptop();
  const link::EndpointConfig config{.identity = crypto::sha256(as_bytes("stranger")), .cryptography = sim::kNullCipher};
  CardSigner signer(crypto::public_key(config.identity), config, {}, 1);
  const PeerStatus status{.name = "stranger", .holdings = {{.bundle = "maps", .number = 1, .verified = true}}};
  files[keeper].items.push_back({{.card = signer.describe(status).card, .gone_since = fleet->now()}});
  const auto watch_for = [&](Duration time) {
    for (; time > 0s; time -= 1s) count(*fleet, kOffice, 250ms), fleet->run_for(750ms);
    return (*fleet)[kOffice].census.view(fleet->now());
  };

  fleet->garble = [&](std::uint32_t, Bytes& bytes) {
    if (std::holds_alternative<CardRequest>(decode(fleet->now(), bytes).value())) bytes.clear();
  };
  restart(keeper);
  ASSERT_FALSE(watch_for(25s).settled);
  fleet->kill(keeper);
  fleet->garble = {};
  const View without = watch_for(90s);
  EXPECT_TRUE(without.settled);
  restart(keeper);
  EXPECT_EQ(watch_for(1min).rows.size(), without.rows.size() + 1);
}

TEST_P(LaptopsThatAreOff, AreCountedThoughAKeepersFileIsDamaged) {
  prepare(true);
  const std::uint32_t keeper = any_laptop();
  for (Saved::Item& item : files[keeper].items) {
    Bytes card = *item.entry.card;
    card.back() ^= 1;
    item.entry.card = std::make_shared<const Bytes>(std::move(card));
  }
  restart(keeper);
  expect_a_whole_count({keeper});
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaptopsThatAreOff, ::testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace kestrel::census::testing
