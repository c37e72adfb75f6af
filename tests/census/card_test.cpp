#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fleet/census/roster.hpp"
#include "fleet/census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr Time kNow{1h};

CardSigner signer(std::uint8_t key, std::uint32_t run, const Lineage& lineage) {
  const link::EndpointConfig config{.identity = {key}};
  return {crypto::public_key(config.identity), config, lineage, run};
}

CardSigner signer(std::uint8_t key, std::uint32_t run = 1) { return signer(key, run, Lineage()); }

PeerStatus status(bool verified, double progress = 0.5) {
  return {"laptop", "camp", {{"maps", 3, 77, 1000, verified, false, Obstacle::none, 1, progress, 1e6}}};
}

// Of a ready laptop, with one more field.
PeerStatus status_with_field(const Bytes& field) {
  Bytes card = *signer(1).describe(status(true)).card;
  card.insert(card.end() - sizeof(crypto::Signature), field.begin(), field.end());
  return Card::parse(card).value().status;
}

TEST(Card, OfAnEarlierReleaseThatWasReadingItsCopyAgainIsNotReady) {
  EXPECT_TRUE(status_with_field({}).all_ready());
  EXPECT_FALSE(status_with_field({12, 1, 99}).all_ready());
}

TEST(Card, OfAnEarlierReleaseIsNoSource) {
  EXPECT_TRUE(status_with_field({26, 0}).source);
  EXPECT_FALSE(status_with_field({10, 0}).source);
}

TEST(Card, NamesLeftoversAndIgnoredPublicationsOrSaysThatThereAreMany) {
  PeerStatus said = status(true);
  said.leftovers = {"maps", "aid"};
  said.ignored = {{"forms", 7}};
  PeerStatus heard = Card::parse(*signer(1).describe(said).card).value().status;
  EXPECT_THAT(heard.leftovers, testing::ElementsAre("aid", "maps"));
  EXPECT_EQ(heard.ignored, said.ignored);

  said.name = said.site = std::string(kLabelBytesMax, 'n');
  said.only = {std::string(bundle::kPatternsBytesMax - 2, '*')};
  said.ticket.emplace();
  said.dropped = said.leftovers = {std::string(60, 'a'), std::string(60, 'b')};
  heard = Card::parse(*signer(1).describe(said).card).value().status;
  EXPECT_THAT(heard.leftovers, testing::ElementsAre(kManyDropped));
  EXPECT_TRUE(heard.ignored.contains(kManyDropped));
}

// A watcher's roster, fed as if by several branches of its tree.
struct Watcher {
  explicit Watcher(std::uint32_t name = 100) : roster(name, true) {}
  void hear(Time now, int branch, const Entry& entry) { roster.put(now, table, slots[branch], entry); }
  [[nodiscard]] Holding only(Time now = kNow) const { return roster.rows(now).at(0).status.holdings.at(0); }

  Roster roster;
  Table table;
  std::map<int, std::optional<Slot>> slots;
};

TEST(Card, ProgressNeedsNoNewSignature) {
  CardSigner peer = signer(1);
  const Entry first = peer.describe(status(false, 0.1));
  const Entry second = peer.describe(status(false, 0.6));
  EXPECT_EQ(first.card, second.card);
  EXPECT_NE(peer.describe(status(true)).card, first.card);

  PeerStatus shown = Card::parse(*second.card)->status;
  apply_pulse(second.pulse, shown);
  EXPECT_NEAR(shown.holdings[0].progress, 0.6, 0.001);
  EXPECT_NEAR(shown.holdings[0].bytes_per_second, 1e6, 1e5);
  EXPECT_EQ(shown.holdings[0].phase, 1);
}

TEST(Card, TheRateFollowsAStartAndAStopAtOnceButNoBriefDip) {
  CardSigner peer = signer(1);
  const auto shown_after = [&](std::initializer_list<double> rates) {
    PeerStatus shown = status(false, 0.1);
    for (const double rate : rates) {
      shown.holdings[0].bytes_per_second = rate;
      apply_pulse(peer.describe(shown).pulse, shown);
    }
    return shown.holdings[0].bytes_per_second;
  };
  EXPECT_NEAR(shown_after({1e5, 5e5, 8e5, 1e6}), 1e6, 1.5e5);
  for (int i = 0; i < 30; ++i) shown_after({1e6});
  EXPECT_NEAR(shown_after({2e5, 2e5}), 1e6, 2e5);
  EXPECT_EQ(shown_after({0}), 0);
}

constexpr Readings kReadings{0.65, 600ms, 5e9, Bottleneck::turn, true, (1U << 19) - 1};

TEST(Card, CarriesTheReleaseAndTheLimitsAndItsPulseTheReadings) {
  for (const bool verified : {false, true}) {
    PeerStatus said = status(verified);
    said.release = {1, 2, 3};
    said.limits = {.down = 25'000, .exempt_site = true, .paused = true};
    said.readings = kReadings;
    Watcher watcher;
    watcher.hear(kNow, 0, signer(1).describe(said));
    const Row row = watcher.roster.rows(kNow).at(0);
    EXPECT_EQ(row.status.release, said.release);
    EXPECT_EQ(row.status.limits, said.limits);
    const Readings read = row.status.readings.value_or(Readings{});
    EXPECT_EQ(std::tie(read.loss, read.bottleneck, read.gateway, read.sender),
              std::tie(kReadings.loss, kReadings.bottleneck, kReadings.gateway, kReadings.sender));
    EXPECT_NEAR(to_seconds(read.round_trip.value_or(0s)), 0.6, 0.03);
    EXPECT_NEAR(read.free_bytes.value_or(0), 5e9, 0.25e9);
    EXPECT_NEAR(row.last_bytes_per_second, verified ? 0 : 1e6, 1e5);
  }
}

TEST(Card, ReadingsNeedNoNewSignatureAndTheirNoiseIsNotSent) {
  CardSigner peer = signer(1);
  PeerStatus said = status(true);
  Readings& readings = said.readings.emplace(kReadings);
  const Entry first = peer.describe(said);
  const auto after_a_minute = [&] {
    for (int second = 1; second < 60; ++second) peer.describe(said);
    return peer.describe(said);
  };
  readings.loss = 0.62, readings.round_trip = 700ms, readings.free_bytes = 4.6e9;
  EXPECT_EQ(after_a_minute().pulse, first.pulse);
  readings.free_bytes = 1e9;
  const Entry fuller = after_a_minute();
  EXPECT_NE(fuller.pulse, first.pulse);
  EXPECT_EQ(fuller.card, first.card);
}

TEST(Card, TheStartOfAPulseLeavesTheReadingsAsTheyWere) {
  PeerStatus said = status(false, 0.1);
  said.readings = kReadings;
  CardSigner peer = signer(1);
  const Entry first = peer.describe(said);
  said.holdings[0].progress = 0.9;
  const Entry second = peer.describe(said);
  Bytes sent;
  Writer out(sent);
  write_pulse(out, ByteView(second.pulse).first(kPulseUnitBytes));
  Reader in(sent);
  EXPECT_EQ(merge_pulse(first.pulse, read_pulse(in)), second.pulse);
  EXPECT_TRUE(in.done());
}

TEST(Card, TheLargestStatusStillFitsOneMessage) {
  const Lineage longest{UINT32_MAX, true, std::vector(kChallengesMax, Challenge{1, UINT32_MAX})};
  for (const std::size_t name_bytes : {1, 64}) {
    const PeerStatus large{.name = std::string(500, 'n'),
                           .site = std::string(500, 's'),
                           .holdings = std::vector(300, Holding{.bundle = std::string(name_bytes, 'b')}),
                           .digest = {.height = UINT64_MAX},
                           .release = link::Release{},
                           .limits = {UINT64_MAX, UINT64_MAX, true, true},
                           .readings = Readings{}};
    const Entry entry = signer(1, 1, longest).describe(large);
    const Bytes bytes =
        encode(kNow, Report{{}, UINT32_MAX, UINT32_MAX, kSlotsMax, true, true, {{kSlotsMax - 1, entry}}});
    EXPECT_LE(bytes.size(), link::kDataBytesMax);
    EXPECT_TRUE(decode(kNow, bytes));
    EXPECT_TRUE(signed_by_its_peer(*entry.card));
  }
}

TEST(Card, SaysWhenItHasNoRoomForABundle) {
  for (const std::size_t name_bytes : {2, 64}) {
    PeerStatus held{"laptop", "camp"};
    for (std::size_t count = 1; count < 60; ++count) {
      held.holdings.push_back({.bundle = std::to_string(count), .number = 2});
      held.holdings.back().bundle.resize(name_bytes, 'b');
      PeerStatus updating = held;
      updating.holdings.push_back({.bundle = held.holdings[0].bundle, .number = 1, .verified = true});
      for (const PeerStatus& given : {held, updating}) {
        const PeerStatus shown = Card::parse(*signer(1).describe(given).card).value().status;
        EXPECT_EQ(shown.unlisted, count - std::min(shown.holdings.size(), count)) << count << " bundles";
        EXPECT_EQ(shown.unlisted_unready, shown.unlisted);
      }
    }
  }
}

TEST(Roster, NoAlteredCardGetsIn) {
  const Bytes card = *signer(1).describe(status(false)).card;
  Watcher watcher;
  for (std::size_t bit = 0; bit < card.size() * 8; ++bit) {
    Bytes altered = card;
    altered[bit / 8] ^= 1 << bit % 8;
    watcher.hear(kNow, 0, {.card = std::make_shared<const Bytes>(altered)});
  }
  EXPECT_THAT(watcher.roster.rows(kNow), testing::IsEmpty());
}

TEST(Roster, NobodyCanSayThatAnotherIsVerified) {
  Watcher watcher;
  watcher.hear(kNow, 0, signer(1).describe(status(false)));
  CardSigner impostor(crypto::public_key({1}), {.identity = {2}}, {2}, 2);
  watcher.hear(kNow + 1s, 1, impostor.describe(status(true)));
  for (unsigned bits = 0; bits < 256; ++bits) {
    watcher.hear(kNow + 1s, 0, {.pulse = {0xff, static_cast<std::uint8_t>(bits), 0xff}});
    EXPECT_FALSE(watcher.only().verified);
  }
}

TEST(Roster, AnOlderCardDoesNotUndoALossOfTheCopy) {
  CardSigner peer = signer(1);
  const Entry verified = peer.describe(status(true));
  Watcher watcher;
  watcher.hear(kNow, 0, peer.describe(status(false)));
  watcher.hear(kNow + 1s, 1, verified);
  watcher.roster.roll_call(kNow + 2s, watcher.table, {});
  EXPECT_FALSE(watcher.only().verified);
}

Entry card_of_run(std::uint32_t run, const Lineage& lineage, bool verified) {
  return signer(1, run, lineage).describe(status(verified));
}

// Whether a watcher counts the copy, which must not depend on the order of the cards, their ages, or a save.
bool counts(std::vector<Entry> cards) {
  std::set<bool> answers;
  std::ranges::sort(cards, {}, &Entry::card);
  do {
    Watcher watcher, next;
    Duration age{};
    for (Entry card : cards) {
      card.gone_since = kNow - (age += 10min);
      watcher.hear(kNow, 0, card);
    }
    next.roster.restore(kNow, watcher.roster.save(kNow), 100h);
    answers.insert({watcher.only().verified, next.only().verified});
  } while (std::ranges::next_permutation(cards, {}, &Entry::card).found);
  EXPECT_EQ(answers.size(), 1);
  return *answers.rbegin();
}

TEST(Roster, TheHigherCountOfStartsIsBelieved) {
  for (const bool had : {false, true}) {
    EXPECT_EQ(counts({card_of_run(1, {7}, had), card_of_run(2, {8}, !had)}), !had);
    EXPECT_EQ(counts({card_of_run(1, {7}, had), card_of_run(2, {5000}, !had), card_of_run(3, {9}, had)}), !had);
  }
}

TEST(Roster, AtATieTheWorseCardCounts) {
  EXPECT_FALSE(counts({card_of_run(1, {7}, true), card_of_run(2, {7}, false)}));
  EXPECT_TRUE(counts({card_of_run(1, {7}, true), card_of_run(2, {7}, true)}));

  PeerStatus forms = status(false);
  forms.holdings.push_back({"forms", 1, 78, 10, true});
  PeerStatus maps = status(true);
  maps.holdings.push_back({"forms", 1, 78, 10, false});
  Watcher watcher;
  watcher.hear(kNow, 0, signer(1, 1).describe(forms));
  watcher.hear(kNow, 1, signer(1, 2).describe(maps));
  const std::vector<Row> rows = watcher.roster.rows(kNow);
  EXPECT_TRUE(std::ranges::none_of(rows.at(0).status.holdings, &Holding::ready));
}

TEST(Roster, BadNewsYieldsOnlyToACardThatNamesItsChallenge) {
  const Entry heard = card_of_run(1, {4, false, {{100, 50}}}, false);
  EXPECT_FALSE(counts({heard, card_of_run(2, {20}, true)}));
  EXPECT_FALSE(counts({heard, card_of_run(2, {20, false, {{100, 49}, {200, 99}}}, true)}));
  EXPECT_TRUE(counts({heard, card_of_run(2, {5, false, {{200, 1}, {100, 50}}}, true)}));
  EXPECT_FALSE(counts({heard, card_of_run(2, {20}, true), card_of_run(3, {5, false, {{100, 50}}}, false)}));
}

TEST(Roster, BadNewsNeedsNoChallenge) {
  EXPECT_FALSE(counts({card_of_run(1, {4, false, {{100, 50}}}, true), card_of_run(2, {5}, false)}));
}

TEST(Roster, ALaptopCountsThoughManyWatchersHavePushedAChallengeOffItsCard) {
  Lineage lineage{4, false, {{100, 50}}};
  const Entry heard = card_of_run(1, lineage, false);
  for (std::uint32_t watcher = 1; watcher < 3 * kChallengesMax; ++watcher) {
    lineage.take({watcher, 1});
    ++lineage.starts;
    EXPECT_TRUE(counts({heard, card_of_run(2, lineage, true)})) << watcher;
  }
}

// A limit: the same two cards would be left by a laptop that was unfinished at its fourth start, and then finished.
TEST(Roster, ARestoredLaptopThatMeetsNobodyWhoKnewItPassesForItsPast) {
  EXPECT_TRUE(counts({card_of_run(1, {20, false, {{100, 50}}}, true), card_of_run(2, {4}, false)}));
}

TEST(Roster, CardsOfEarlierFormatsRankBelowAllOthersAndTheWorstOfThemCounts) {
  const auto earlier = [](std::uint32_t run, bool verified) { return card_of_run(run, {0}, verified); };
  EXPECT_FALSE(counts({earlier(1, false), earlier(2, true)}));
  EXPECT_TRUE(counts({earlier(1, false), earlier(2, true), card_of_run(3, {1}, true)}));
  EXPECT_FALSE(counts({earlier(1, true), card_of_run(3, {1}, false)}));
}

TEST(Roster, ARunThatIsHeardCountsUntilItsBranchHasMissedItAndNoLonger) {
  for (const bool finished : {false, true}) {
    Watcher watcher;
    watcher.hear(kNow, 0, card_of_run(1, {2}, !finished));
    watcher.hear(kNow + 200ms, 1, card_of_run(2, {3}, finished));
    watcher.hear(kNow + 800ms, 1, {.gone_since = kNow + 800ms});
    for (Time now = kNow + 1s; now < kNow + 6s; now += 1s) {
      EXPECT_EQ(watcher.roster.roll_call(now, watcher.table, {}).size(), 1);
      EXPECT_FALSE(watcher.only(now).verified);
    }
    watcher.hear(kNow + 6s, 0, {.gone_since = kNow});
    EXPECT_EQ(watcher.only(kNow + 10s).verified, finished);
  }
}

TEST(Roster, KnowsWhoAnsweredThisWatchAndWhoAnsweredLastWhateverTheDate) {
  Watcher first;
  Challenge challenge = first.roster.begin_watch();
  for (const std::uint8_t key : {1, 2}) {
    first.hear(kNow, key, signer(key).describe(status(true)));
    ++challenge.number;
    first.roster.roll_call(kNow, first.table, challenge);
    first.hear(kNow, key, {.gone_since = kNow});
  }
  Watcher second(200);
  second.roster.restore(kNow, first.roster.save(kNow), 0s);
  const Challenge next = second.roster.begin_watch();
  EXPECT_EQ(next.watcher, challenge.watcher);
  EXPECT_GT(next.number, challenge.number);
  second.hear(kNow, 3, signer(3).describe(status(true)));

  std::vector<Row> rows = second.roster.rows(kNow);
  std::ranges::sort(rows, {}, &Row::answer_number);
  for (const std::uint8_t key : {1, 2, 3}) {
    EXPECT_EQ(rows.at(key - 1).id, crypto::public_key({key}));
    EXPECT_EQ(rows.at(key - 1).answered, key == 3);
    EXPECT_EQ(rows.at(key - 1).unheard_for == 0s, key == 3);
  }
}

TEST(Roster, AKeepersCardIsNewsOnlyInTheWatchThatFirstBringsIt) {
  Entry kept = signer(1).describe(status(false));
  kept.gone_since = kNow;
  const Bytes keepers_file = Saved{.items = {{kept}}}.encode(kNow);
  Watcher first, second;
  first.roster.restore(kNow, keepers_file, 0s);
  const std::uint32_t number = first.roster.begin_watch().number;
  EXPECT_EQ(first.roster.rows(kNow).at(0).news_number, number);

  second.roster.restore(kNow, keepers_file, 0s);
  second.roster.restore(kNow, first.roster.save(kNow), 1h);
  second.roster.begin_watch();
  second.hear(kNow, 0, kept);
  EXPECT_EQ(second.roster.rows(kNow).at(0).news_number, number);
  EXPECT_EQ(second.roster.rows(kNow).at(0).answer_number, 0);
}

TEST(CardSigner, JumpsPastAnyCardOfItsKeyThatItDoesNotOutdate) {
  for (const Lineage& shown : {Lineage{4}, Lineage{20}, Lineage{2, false, {{100, 50}}}}) {
    CardSigner peer = signer(1, 1, {4});
    const Entry other = card_of_run(2, shown, false);
    EXPECT_TRUE(peer.pass(*other.card));
    EXPECT_FALSE(peer.pass(*other.card));
    EXPECT_TRUE(counts({other, peer.describe(status(true))}));
    EXPECT_FALSE(peer.lineage().cloned);
  }
}

TEST(CardSigner, IsMovedByNoCardThatItsKeyDidNotSign) {
  CardSigner peer = signer(1), impostor(crypto::public_key({1}), {.identity = {2}}, {9, true}, 2);
  EXPECT_FALSE(peer.pass(*impostor.describe(status(true)).card));
  EXPECT_FALSE(peer.pass(*signer(2, 2, {9, true}).describe(status(true)).card));
  EXPECT_FALSE(peer.pass({}));
  EXPECT_EQ(peer.lineage(), Lineage{});
}

TEST(CardSigner, TwoRunsThatAreShownEachOthersCardsFindThatTheyAreClonesAndStopJumping) {
  std::array clones{signer(1, 1, {4}), signer(1, 2, {9})};
  int jumps = 0;
  for (int turn = 0; turn < 10; ++turn)
    jumps += clones.at(turn % 2).pass(*clones.at(1 - turn % 2).describe(status(true)).card) ? 1 : 0;
  EXPECT_EQ(jumps, 3);
  for (const CardSigner& clone : clones) EXPECT_TRUE(clone.lineage().cloned);
}

TEST(Roster, ADamagedSaveNeverShowsAFalseCopy) {
  Watcher watcher;
  watcher.hear(kNow, 0, signer(1).describe(status(false)));
  const Bytes saved = watcher.roster.save(kNow);
  for (std::size_t at = 0; at < saved.size(); ++at) {
    Bytes damaged = saved;
    damaged[at] ^= 1;
    Roster restored(100, true);
    restored.restore(kNow, damaged, 0s);
    for (const Row& row : restored.rows(kNow)) EXPECT_FALSE(row.status.holdings.at(0).verified);
  }
}

TEST(Table, StopsGrowingAtItsLimit) {
  Table table;
  const Entry entry{.card = std::make_shared<const Bytes>(kCardBytesMax)};
  for (Slot i = 0; i < kSlotsMax; ++i) {
    std::optional<Slot> slot;
    table.put(slot, entry);
  }
  EXPECT_EQ(table.size(), kTableBytesMax / kCardBytesMax);
  EXPECT_TRUE(table.overflowed());

  std::optional<Slot> slot = 0;
  const Entry next{.card = std::make_shared<const Bytes>(kCardBytesMax, 1)};
  table.put(slot, next);
  EXPECT_EQ(table.cells()[0].entry.card, next.card);
}

}  // namespace
}  // namespace kestrel::census
