// Cards of many bundles, the lists that they name, and witnesses.
#include <gmock/gmock.h>

#include "tests/census/fleet.hpp"

namespace kestrel::census::testing {
namespace {

SharedBytes card_of(const PeerStatus& status) {
  const link::EndpointConfig config{.identity = {1}};
  return CardSigner(crypto::public_key(config.identity), config, {}, 1).describe(status).card;
}

TEST(Card, ListsWhatIsNotReadyAndCountsTheRest) {
  const SharedList list = list_of(1000);
  PeerStatus status{.digest = list->digest()};
  for (const ListedHead& head : list->heads()) status.holdings.push_back(Holding::ready_copy(head));
  status.holdings[0].withdrawn = true;
  status.holdings[700].verified = false;
  status.holdings[900].obstacle = Obstacle::hook_failed;

  const PeerStatus shown = Card::parse(*card_of(status)).value().status;
  EXPECT_EQ(shown.holdings.at(0).bundle, "bundle-0001");
  EXPECT_EQ(shown.holdings.at(shown.holdings.size() - 2).bundle, "bundle-0700");
  EXPECT_EQ(shown.holdings.back(), status.holdings[900]);
  EXPECT_EQ(shown.holdings.size() + shown.unlisted, 1000);
  EXPECT_EQ(shown.unlisted_unready, 0);
  EXPECT_EQ(shown.digest, list->digest());
}

TEST(Card, SkipsFieldsOfALaterRelease) {
  Bytes card = *card_of({.name = "laptop", .holdings = {{.bundle = "maps", .number = 4}}});
  card.insert(card.end() - sizeof(crypto::Signature), {40, 2, 'h', 'i'});
  EXPECT_EQ(Card::parse(card).value().status.holdings.at(0).number, 4);
}

TEST(Card, OfFormatOneThatLeftOutBundlesVouchesForNoneOfThem) {
  Bytes card(1 + 32 + 4, 1);
  Writer out(card);
  out.raw(Bytes{7, 1, 'n', 1, 's', 1, 'm', 3});
  out.fixed(std::uint64_t{77});
  out.raw(Bytes{100, 1, 0});
  out.raw(crypto::Signature{});
  const PeerStatus shown = Card::parse(card).value().status;
  EXPECT_EQ(shown.holdings, (std::vector<Holding>{{"m", 3, 77, 100, true, false, Obstacle::none, 0, 1}}));
  EXPECT_FALSE(shown.all_ready());
}

class Lossy : public ::testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Lossy, ::testing::Values(1, 2, 3, 4, 5));

TEST_P(Lossy, AViewSettlesOnlyWithTheListThatItsCardsName) {
  Fleet fleet({.peers = 8, .dials = 6, .seed = GetParam()});
  const SharedList none = list_of(0), all = list_of(1000);
  fleet.lists = [&](std::uint32_t index) { return index == 0 ? none : all; };
  fleet.run_for(30s);
  View view;
  for (int second = 0; second < 60 && !view.settled; ++second) {
    fleet[0].census.watch(fleet.now());
    fleet.run_for(1s);
    view = fleet[0].census.view(fleet.now());
  }
  ASSERT_EQ(view.rows.size(), 8);
  for (const Row& row : view.rows) {
    ASSERT_TRUE(row.status.list);
    EXPECT_EQ(row.status.list->heads(), fleet.lists(Fleet::index_of(row))->heads());
  }
}

// Peer 0 asks. Nobody is connected until a test says so.
class Witness : public Lossy {
 protected:
  Witness() {
    fleet.lists = [this](std::uint32_t index) { return lists.at(index); };
  }

  void start(const std::vector<std::uint32_t>& contacts, std::size_t stored = 8) {
    fleet[0].census.witnesses().set_role({true, !contacts.empty(), stored});
    set_contacts(0, contacts);
    fleet.run_for(1s);
  }
  void set_contacts(std::uint32_t index, const std::vector<std::uint32_t>& contacts) {
    std::vector<link::Address> addresses;
    addresses.reserve(contacts.size());
    for (const std::uint32_t contact : contacts) addresses.push_back(fleet.address_of(contact));
    fleet[index].census.witnesses().set_contacts(addresses);
  }
  void connect(std::uint32_t one, std::uint32_t other) {
    for (const std::size_t before = fleet[other].connections.size(); fleet[other].connections.size() == before;) {
      fleet[one].endpoint.dial(fleet.now(), fleet.address_of(other));
      fleet.run_for(link::kDialTime + 1s);
    }
  }
  Currency after_a_while() {
    for (int second = 0; second < 30; ++second) {
      for (std::uint32_t index = 0; index < lists.size(); ++index) fleet[index];  // as a peer's other timers would
      fleet.run_for(1s);
    }
    return fleet[0].census.witnesses().currency(fleet.now());
  }

  std::vector<SharedList> lists{4, list_of(8)};
  Fleet fleet{{.peers = 4, .dials = 0, .loss = 0.35, .rtt_min = 1500ms, .rtt_max = 1500ms, .seed = GetParam()}};
};
INSTANTIATE_TEST_SUITE_P(Seeds, Witness, ::testing::Values(1, 2, 3));

TEST_P(Witness, AContactWithOneMoreBundleIsAwaitedHoweverLongThatTakes) {
  lists[1] = list_of(9);
  start({1});
  connect(0, 1);
  EXPECT_EQ(after_a_while(), Currency::awaited);
  lists[0] = lists[1];
  EXPECT_EQ(after_a_while(), Currency::confirmed);
}

TEST_P(Witness, SaysNothingOfAVersionThatCameAfterItsWord) {
  start({1});
  connect(0, 1);
  EXPECT_EQ(after_a_while(), Currency::confirmed);
  lists[0] = list_of(8, 2);
  EXPECT_NE(after_a_while(), Currency::confirmed);
}

TEST_P(Witness, ANeighbourThatIsJustAsOldIsNone) {
  start({3});
  set_contacts(1, {0, 2, 3});
  connect(0, 1);
  connect(1, 2);
  EXPECT_EQ(after_a_while(), Currency::unknown);
}

TEST_P(Witness, NorIsAFirstContactThatWasBlank) {
  lists[1] = list_of(0);
  start({1, 3});
  connect(0, 1);
  lists[1] = lists[0];
  EXPECT_EQ(after_a_while(), Currency::unknown);
}

TEST_P(Witness, NorOneThatIsStillReadingItsDiskOrHearingFromItsOwnContact) {
  lists[3] = list_of(9);
  fleet[1].census.witnesses().set_role({.stored_bundles = 9});
  set_contacts(2, {3});
  start({1, 2});
  connect(2, 3);
  connect(0, 1);
  connect(0, 2);
  EXPECT_EQ(after_a_while(), Currency::awaited);
}

TEST_P(Witness, AContactThatSaysToComeBackIsAwaited) {
  start({3});
  fleet[0].census.witnesses().on_deferred(fleet.now(), fleet.address_of(2), 20s);
  EXPECT_EQ(after_a_while(), Currency::unknown);
  fleet[0].census.witnesses().on_deferred(fleet.now(), fleet.address_of(3), 20s);
  EXPECT_EQ(after_a_while(), Currency::awaited);
  fleet.run_for(2min);
  EXPECT_EQ(after_a_while(), Currency::unknown);
}

TEST_P(Witness, ThePublisherIsOne) {
  fleet.publisher = 1;
  start({3});
  connect(0, 1);
  EXPECT_EQ(after_a_while(), Currency::confirmed);
}

TEST_P(Witness, SoIsAGatewayThatReachesTheContact) {
  start({3});
  set_contacts(1, {3});
  connect(0, 1);
  EXPECT_EQ(after_a_while(), Currency::unknown);
  connect(1, 3);
  EXPECT_EQ(after_a_while(), Currency::confirmed);
}

TEST_P(Witness, WithNoContactsOnlyAPublishersWordCountsHoweverFarItHasCome) {
  fleet.publisher = 3;
  start({});
  connect(0, 1);
  connect(1, 2);
  EXPECT_EQ(after_a_while(), Currency::unknown);
  connect(2, 3);
  after_a_while();
  EXPECT_EQ(after_a_while(), Currency::confirmed);
}

TEST_P(Witness, ItsWordOutlastsItButNotNewsFromAnyNeighbour) {
  lists[0] = list_of(0);
  start({1}, 0);
  connect(0, 1);
  after_a_while();
  fleet.kill(1);
  fleet.run_for(5min);
  lists[0] = lists[1];
  fleet.restart(1);
  EXPECT_EQ(after_a_while(), Currency::confirmed);
  lists[2] = list_of(8, 2);
  connect(0, 2);
  EXPECT_EQ(after_a_while(), Currency::awaited);
}

}  // namespace
}  // namespace kestrel::census::testing
