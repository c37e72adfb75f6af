#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "census/roster.hpp"
#include "census/saved.hpp"

namespace kestrel::census {
namespace {

constexpr Time kNow{1h};

CardSigner signer(std::uint8_t key, std::uint32_t run = 1, std::uint32_t starts = 0, std::uint32_t run_before = 0) {
  link::EndpointConfig config{.identity = {key}, .starts = {starts, {run}}};
  if (run_before != 0) config.starts.tokens.push_back(run_before);
  return {crypto::public_key(config.identity), config, run};
}

PeerStatus status(bool verified, double progress = 0.5) {
  return {"laptop", "camp", {{"maps", 3, 77, 1000, verified, false, Obstacle::none, 1, progress, 1e6}}};
}

// A watcher's roster, fed as if by several branches of its tree.
struct Watcher {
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

TEST(Card, TheLargestStatusStillFitsOneMessage) {
  for (const std::size_t name_bytes : {1, 64}) {
    const PeerStatus large{.name = std::string(500, 'n'),
                           .site = std::string(500, 's'),
                           .holdings = std::vector(300, Holding{.bundle = std::string(name_bytes, 'b')}),
                           .digest = {.height = UINT64_MAX}};
    const Entry entry = signer(1).describe(large);
    const Bytes bytes =
        encode(kNow, Report{{}, UINT32_MAX, UINT32_MAX, kSlotsMax, true, true, {{kSlotsMax - 1, entry}}});
    EXPECT_LE(bytes.size(), link::kMessageBytesMax);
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
  CardSigner impostor(crypto::public_key({1}), {.identity = {2}}, 2);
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
  watcher.roster.roll_call(kNow + 2s, watcher.table);
  EXPECT_FALSE(watcher.only().verified);
}

TEST(Roster, HearsayOfAnEarlierRunLosesToThePresentOne) {
  Entry earlier = signer(1, 1).describe(status(true));
  earlier.gone_since = kNow - 10min;
  Watcher watcher;
  watcher.hear(kNow, 0, signer(1, 2).describe(status(false)));
  watcher.hear(kNow + 1s, 1, earlier);
  EXPECT_FALSE(watcher.only().verified);
  EXPECT_FALSE(watcher.roster.rows(kNow + 1s).at(0).silent());
}

// A watcher saved one run of a peer ten hours ago, and now a keeper tells of another, which ended `ended` ago.
PeerStatus believed(const Entry& saved, Duration by_calendar, Entry hearsay, Duration ended) {
  Watcher first, second, third;
  first.hear(kNow, 0, saved);
  second.roster.restore(kNow, first.roster.save(kNow), by_calendar);
  hearsay.gone_since = kNow - ended;
  second.hear(kNow, 0, hearsay);
  PeerStatus status = second.roster.rows(kNow).at(0).status;
  third.roster.restore(kNow, second.roster.save(kNow), 100h);  // when the keeper has long forgotten
  EXPECT_EQ(third.only().verified, status.holdings.at(0).verified);
  return status;
}

Entry run_with(std::uint32_t starts, bool maps, bool forms = false, std::uint32_t remembered = 0) {
  PeerStatus both = status(maps);
  both.holdings.push_back({"forms", 1, 78, 10, forms});
  return signer(1, starts, starts, remembered).describe(both);
}

TEST(Roster, WithARightDateTheLaterRunIsBelieved) {
  for (const bool had : {false, true}) {
    EXPECT_EQ(believed(run_with(7, had), 10h, run_with(8, !had), 5h).holdings[0].verified, !had);
    EXPECT_EQ(believed(run_with(7, had), 10h, run_with(8, !had, false, 7), 5h).holdings[0].verified, !had);
    EXPECT_EQ(believed(run_with(8, !had, false, 7), 10h, run_with(7, had), 11h).holdings[0].verified, !had);
  }
}

TEST(Roster, NoDateBringsBackACopyThatALaterRunHasLost) {
  for (const Duration by_calendar : {0h, 1h, 10h, 1000h}) {
    for (const std::uint32_t starts : {1, 4094, 4095, 4096}) {
      for (const bool gained_another : {false, true}) {
        for (const std::uint32_t remembered : {0, 9999}) {
          const Entry earlier = run_with(starts, true, false, remembered);
          const Entry later = run_with(starts + 1, false, gained_another, remembered);
          EXPECT_FALSE(believed(earlier, by_calendar, later, 5h).holdings[0].verified);
          EXPECT_FALSE(believed(later, by_calendar, earlier, 11h).holdings[0].verified);
        }
      }
    }
  }
}

TEST(Roster, NorDoesACountOfStartsThatABackupSetBack) {
  for (const std::uint32_t starts : {0, 3}) {
    for (const bool gained_another : {false, true}) {
      const Entry earlier = run_with(7, true), later = run_with(starts, false, gained_another);
      EXPECT_FALSE(believed(earlier, 10h, later, 5h).holdings[0].verified);
      EXPECT_FALSE(believed(later, 10h, earlier, 11h).holdings[0].verified);
    }
  }
}

TEST(Roster, NorDoBothFaultsTogether) {
  for (const std::uint32_t starts : {0, 1, 6, 7}) {
    const Entry later = signer(1, 1234, starts).describe(status(false));
    EXPECT_FALSE(believed(run_with(7, true), 0h, later, 5h).holdings[0].verified) << starts;
  }
}

Entry run_at(std::uint32_t series, std::uint32_t starts, std::uint64_t date_ms, bool verified) {
  const link::EndpointConfig config{.identity = {1}, .starts = {starts, {series + starts}, series, date_ms}};
  return CardSigner(crypto::public_key(config.identity), config, 0).describe(status(verified));
}

TEST(Roster, NorDoesADateThatJumpedAheadUnlessBothOtherWitnessesAreWrongToo) {
  const Entry earlier = run_at(100, 20, 5000, true);
  const Entry count_lost = run_at(300, 1, 6000, false), restored = run_at(100, 3, 6000, false);
  const Entry count_and_date_lost = run_at(300, 1, 1, false);
  for (const Entry& later : {count_lost, restored, count_and_date_lost}) {
    EXPECT_FALSE(believed(later, 1000h, earlier, 11h).holdings[0].verified);
    EXPECT_FALSE(believed(earlier, 0h, later, 5h).holdings[0].verified);
  }
}

TEST(Roster, NorDoAllThreeIfTheCardRemembersAnotherRunUnderThatCount) {
  const link::EndpointConfig config{.identity = {1}, .starts = {20, {920, 919, 918, 917, 916}, 100, 5000}};
  const Entry earlier = CardSigner(crypto::public_key(config.identity), config, 0).describe(status(true));
  for (std::uint32_t starts = 16; starts <= 20; ++starts) {
    const Entry restored = run_at(100, starts, 1, false);
    EXPECT_FALSE(believed(restored, 1000h, earlier, 11h).holdings[0].verified) << starts;
    EXPECT_FALSE(believed(earlier, 0h, restored, 5h).holdings[0].verified) << starts;
  }
}

TEST(Roster, ShowsEachRunThatIsHeardForAsLongAsItIs) {
  Watcher watcher;
  watcher.hear(kNow, 0, signer(1, 1).describe(status(true)));
  watcher.hear(kNow, 1, signer(1, 2, 0, 1).describe(status(false)));
  for (const Duration since : {1s, 2s, 3s, 4s}) {
    watcher.roster.roll_call(kNow + since, watcher.table);
    const std::vector<Row> twins = watcher.roster.twins(kNow + since, watcher.table);
    ASSERT_EQ(twins.size(), 1);
    EXPECT_NE(twins[0].status.all_ready(), watcher.only().verified);
  }
  watcher.hear(kNow + 5s, 1, {.gone_since = kNow + 4s});
  watcher.roster.roll_call(kNow + 5s, watcher.table);
  EXPECT_THAT(watcher.roster.twins(kNow + 5s, watcher.table), testing::IsEmpty());
  EXPECT_TRUE(watcher.only().verified);
}

TEST(Roster, ACloneThatABranchHasLostStaysUntilItIsSilentAndARunBeforeARestartDoesNot) {
  for (const bool restarted : {false, true}) {
    const link::EndpointConfig config{.identity = {1}, .starts = {3, {903, restarted ? 102U : 902U}, 100, 5000}};
    Watcher watcher;
    watcher.hear(kNow, 0, run_at(100, 2, 4000, false));
    watcher.hear(kNow, 1, CardSigner(crypto::public_key(config.identity), config, 0).describe(status(true)));
    watcher.roster.roll_call(kNow, watcher.table);
    watcher.hear(kNow, 0, {.gone_since = kNow});
    for (Time now = kNow + 1s; now < kNow + 2 * kSilentAfter; now += 1s) {
      watcher.roster.roll_call(now, watcher.table);
      EXPECT_EQ(watcher.roster.twins(now, watcher.table).size(), !restarted && now < kNow + kSilentAfter ? 1 : 0);
    }
  }
}

// The third run of a copy that was made during run_at(100, 2, ...).
Entry copy_of_run(std::uint32_t series, std::uint64_t mark, bool verified) {
  link::EndpointConfig config{.identity = {1}, .starts = {3, {903, 102}, series, 5000}};
  config.marks.push_back(mark);
  return CardSigner(crypto::public_key(config.identity), config, 0).describe(status(verified));
}

Entry ended(Entry entry, Duration ago) {
  entry.gone_since = kNow - ago;
  return entry;
}

TEST(Roster, ACopyOfARunningPeersFilesOrDiskDoesNotSpeakForIt) {
  link::EndpointConfig config{.identity = {1}, .starts = {2, {102}, 100, 4000}};
  config.marks.push_back(7);
  const Entry original =
      ended(CardSigner(crypto::public_key(config.identity), config, 0).describe(status(false)), 1min);
  for (const Entry& copy : {copy_of_run(300, 7, true), copy_of_run(100, 8, true)}) {
    for (const bool copy_first : {false, true}) {
      Watcher watcher;
      watcher.hear(kNow, 0, copy_first ? ended(copy, 5min) : original);
      watcher.hear(kNow, 0, copy_first ? original : ended(copy, 5min));
      EXPECT_FALSE(watcher.only().verified);
      EXPECT_FALSE(believed(original, 0h, copy, 5min).holdings[0].verified);
    }
  }
}

TEST(Roster, ACloneThatOnlyItsKeeperSpeaksForIsJudgedUntilItIsSilent) {
  for (const bool keeper_first : {false, true}) {
    const Entry faded = ended(run_at(100, 2, 4000, false), 6s), heard = copy_of_run(300, 8, true);
    Watcher watcher;
    watcher.hear(kNow, 0, keeper_first ? faded : heard);
    watcher.hear(kNow, 1, keeper_first ? heard : faded);
    for (Time now = kNow + 1s; now < kNow + 2 * kSilentAfter; now += 1s) {
      watcher.roster.roll_call(now, watcher.table);
      const bool all_ready = watcher.only(now).verified && watcher.roster.twins(now, watcher.table).empty();
      EXPECT_EQ(all_ready, now >= kNow - 6s + kSilentAfter);
    }
  }
}

TEST(Roster, OfClonesThatFallSilentTogetherNoneHasTheLastWord) {
  for (const int good : {0, 1}) {
    Watcher watcher;
    watcher.hear(kNow - 9s, good, run_at(300, 3, 5000, true));
    watcher.hear(kNow - 9s, 1 - good, run_at(100, 2, 4000, false));
    watcher.roster.roll_call(kNow - 8s, watcher.table);
    watcher.roster.roll_call(kNow, watcher.table);
    watcher.hear(kNow, 1 - good, {.gone_since = kNow - 6s});
    watcher.roster.roll_call(kNow + 1s, watcher.table);
    watcher.hear(kNow + 1s, good, {.gone_since = kNow + 1s});
    for (const Duration since : {4s, 19s, 3600s}) {
      EXPECT_FALSE(watcher.only(kNow + since).verified);
      Watcher next;
      next.roster.restore(kNow, watcher.roster.save(kNow + since), 0s);
      EXPECT_FALSE(next.only().verified);
    }
  }
}

// A run ends, and the next begins and ends between two roll calls, before a branch has missed the first.
Watcher after_a_short_run(bool finished) {
  const link::EndpointConfig config{.identity = {1}, .starts = {2, {102}, 100, 4000}};
  Watcher watcher;
  watcher.hear(kNow - 9s, 0, CardSigner(crypto::public_key(config.identity), config, 0).describe(status(!finished)));
  watcher.roster.roll_call(kNow - 4s, watcher.table);
  watcher.hear(kNow - 3800ms, 1, copy_of_run(100, 7, finished));
  watcher.hear(kNow - 3200ms, 1, {.gone_since = kNow - 3200ms});
  for (Time now = kNow - 3s; now <= kNow; now += 1s) watcher.roster.roll_call(now, watcher.table);
  watcher.hear(kNow, 0, {.gone_since = kNow - 6s});
  return watcher;
}

TEST(Roster, TheStaleEntryOfARunDoesNotHideAShortRunThatFailed) {
  const Watcher watcher = after_a_short_run(false);
  for (const Duration since : {4s, 30s, 3600s}) {
    EXPECT_FALSE(watcher.only(kNow + since).verified);
    Watcher next;
    next.roster.restore(kNow, watcher.roster.save(kNow + since), 0s);
    EXPECT_FALSE(next.only().verified);
  }
}

// A known issue: see journal/bug-new-short-run-costs-a-go.md.
TEST(Roster, OpenBugAShortRunThatFinishedCounts) {
  const bool counts = after_a_short_run(true).only(kNow + 1min).verified;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(counts), "counts");
}

TEST(Roster, ASavedRunOutranksOneOfAnEarlierReleaseOnceAKeeperSpeaksForIt) {
  const Entry old = ended(run_at(0, 2, 0, false), 2h), upgraded = ended(run_at(0, 3, 5000, true), 1h);
  for (const bool old_first : {false, true}) {
    Watcher watcher;
    watcher.roster.restore(kNow, save_entries(kNow, std::vector{upgraded}), 0s);
    watcher.hear(kNow, 0, old_first ? old : upgraded);
    EXPECT_EQ(watcher.only().verified, !old_first);
    watcher.hear(kNow, 0, old_first ? upgraded : old);
    EXPECT_TRUE(watcher.only().verified);
  }
}

TEST(Roster, TwoRunsInAKeepersFileAreWeighedLikeAnyOthers) {
  for (const bool finished : {false, true}) {
    const Entry earlier = ended(run_at(100, 2, 5000, !finished), 2h);
    const Entry later = ended(run_at(100, 40, 6000, finished), 1h);
    for (const std::vector<Entry>& kept : {std::vector{earlier, later}, std::vector{later, earlier}}) {
      Watcher watcher;
      watcher.roster.restore(kNow, save_entries(kNow, kept), 0s);
      EXPECT_EQ(watcher.only().verified, finished);
    }
  }
}

TEST(Roster, APeerThatRestartedOftenAndThenFinishedCounts) {
  const Entry earlier = run_at(100, 2, 5000, false), later = run_at(100, 40, 6000, true);
  EXPECT_TRUE(believed(earlier, 10h, later, 5h).holdings[0].verified);
  EXPECT_TRUE(believed(later, 10h, earlier, 11h).holdings[0].verified);
}

TEST(Roster, AKeepersWrongDateDoesNotBringBackACopy) {
  Entry earlier = run_at(100, 2, 5000, true), later = run_at(100, 40, 6000, false);
  earlier.gone_since = kNow;
  later.gone_since = kNow - 30min;
  Watcher watcher;
  watcher.hear(kNow, 0, later);
  watcher.hear(kNow, 1, earlier);
  EXPECT_FALSE(watcher.only().verified);
}

TEST(Roster, ACopyThatIsInDoubtCountsIfBothRunsHaveItOrOnceThePeerIsHeard) {
  EXPECT_TRUE(believed(run_with(7, true), 0h, run_with(8, true, true), 5h).holdings[0].verified);

  Watcher first, second;
  first.hear(kNow, 0, run_with(7, false));
  second.roster.restore(kNow, first.roster.save(kNow), 0h);
  Entry hearsay = run_with(8, true);
  hearsay.gone_since = kNow - 5h;
  second.hear(kNow, 0, hearsay);
  EXPECT_FALSE(second.only().verified);
  second.hear(kNow + 1s, 1, run_with(9, true));
  EXPECT_TRUE(second.only().verified);
}

TEST(Roster, ADamagedSaveNeverShowsAFalseCopy) {
  Watcher watcher;
  watcher.hear(kNow, 0, signer(1).describe(status(false)));
  const Bytes saved = watcher.roster.save(kNow);
  for (std::size_t at = 0; at < saved.size(); ++at) {
    Bytes damaged = saved;
    damaged[at] ^= 1;
    Roster restored;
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
}

}  // namespace
}  // namespace kestrel::census
