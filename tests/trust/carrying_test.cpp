// How records and keys reach a machine: in pages, in a broadcast's bulletins, and sealed.
#include <gmock/gmock.h>

#include "core/base/random.hpp"
#include "core/crypto/exchange.hpp"
#include "net/trust/acquaintances.hpp"
#include "net/trust/bulletins.hpp"
#include "net/trust/seal.hpp"
#include "tests/trust/office.hpp"

namespace kestrel::trust::testing {
namespace {

SharedRecords large() { return after(fresh(), {.join = id("join"), .listed = crowd(300)}); }

// Stops after `pages_max`.
std::uint32_t fetch(Transfer& transfer, const Book& book, std::uint32_t pages_max = UINT32_MAX) {
  std::uint32_t pages = 1;
  while (transfer.add(Page::of(book, transfer.missing().at(0))) == Transfer::Outcome::gained) {
    if (pages++ == pages_max) return pages_max;
  }
  EXPECT_EQ(Summary::of(transfer.entries()), book.edition.summary);
  return pages;
}

std::uint32_t pages_to_fetch(const SharedRecords& own, const Book& wanted) {
  Transfer transfer(wanted.edition, own);
  return fetch(transfer, wanted);
}

SharedRecords capped(const SharedRecords& records, std::uint64_t cap) {
  return after(records, {.settings = {{{.knob = Knob::down}, Value{cap}}}});
}

SharedRecords with_many_settings() {
  Settings settings;
  for (const Key& machine : crowd(1000)) settings[{Scope::machine, to_hex(machine)}] = Value{1};
  return after(capped(fresh(), 1), {.settings = settings});
}

TEST(Transfer, FetchesOnlyTheEndUnlessTheStartDiffers) {
  const SharedRecords records = after(large(), {.join = id("next"), .revoked = {id("thief")}});
  const Book& wanted = records->book(Part::rules);
  EXPECT_EQ(pages_to_fetch(large(), wanted), 1);
  EXPECT_EQ(pages_to_fetch(after(fresh(), {.listed = crowd(200)}), wanted), Page::count(wanted.edition));
}

TEST(Transfer, FetchesNoEntryAgainAfterAnEarlierOneHasGone) {
  const SharedRecords own = with_many_settings();
  EXPECT_LE(pages_to_fetch(own, capped(own, 2)->book(Part::settings)), 3);
}

TEST(Transfer, KeepsWhatHasComeOfAnEarlierEdition) {
  SharedRecords records = with_many_settings();
  const std::uint32_t pages = Page::count(records->book(Part::settings).edition);
  std::shared_ptr<Transfer> transfer;
  for (std::uint64_t cap = 2; cap < 6; ++cap) {
    records = capped(records, cap);
    transfer = std::make_shared<Transfer>(records->book(Part::settings).edition, fresh(), transfer);
    fetch(*transfer, records->book(Part::settings), pages / 3);
  }
  EXPECT_TRUE(transfer->missing().empty());
}

TEST(Transfer, BeginsAgainAfterAFalsePage) {
  const SharedRecords records = after(fresh(), {.join = id("join")});
  const Book& wanted = records->book(Part::rules);
  Transfer transfer(wanted.edition, fresh());
  Page forged = Page::of(wanted, 0);
  forged.bytes.back() ^= 1;
  EXPECT_EQ(transfer.add(forged), Transfer::Outcome::spoilt);
  EXPECT_EQ(transfer.add(Page::of(wanted, 0)), Transfer::Outcome::whole);
}

TEST(Credentials, TakeNoBytesInAFleetWithNoRecords) {
  EXPECT_EQ(Credentials{fresh()->book(Part::rules).edition}.encode(), Bytes{});
}

TEST(Seals, OpenForEachRecipientAndNobodyElse) {
  EXPECT_EQ(crypto::exchange_key_of(id("a")), crypto::ExchangeKey::of_signer(secret("a")).public_key());
  const Bytes sealed = seal_for(Keys{id("a"), Key{1}, Key{}, id("b")}, secret("key"));  // two are of small order
  EXPECT_EQ(sealed.size(), sizeof(Key) + 2 * kSealBytes);
  EXPECT_EQ(unseal_with(std::vector{secret("a")}, sealed), secret("key"));
  EXPECT_EQ(unseal_with(std::vector{secret("thief"), secret("b")}, sealed), secret("key"));
  EXPECT_FALSE(unseal_with(std::vector{secret("thief")}, sealed));
  Bytes forged = sealed;
  forged.back() ^= 1;
  EXPECT_FALSE(unseal_with(std::vector{secret("b")}, forged));
}

TEST(Bulletins, BringAllListenersTheRulesThroughLossAndOnlyMembersTheKeyAndTheSettings) {
  const SharedRecords before = after(large(), {.listed = {id("a"), id("thief")}});
  const SharedRecords records = capped(after(before, {.join = id("next"), .revoked = {id("thief")}}), 1);
  BulletinWriter writer(records, secret("key"));
  Random random(1);
  for (const auto& [own, opens] : {std::pair{"a", true}, {"next", true}, {"thief", false}, {"join", false}}) {
    BulletinReader reader({secret(own)});
    SharedRecords heard = before;
    std::optional<crypto::Secret> key;
    for (std::size_t i = 0; i < 10 * writer.size(); ++i) {
      const ByteView bulletin = writer.next();
      const BulletinReader::News news = random.chance(0.3) ? BulletinReader::News{} : reader.read(bulletin, heard);
      if (news.records) heard = heard->merged(*news.records).value();
      if (news.key) key = news.key;
    }
    EXPECT_EQ(heard->basis(), records->basis());
    EXPECT_EQ(heard->settings(), opens ? records->settings() : Settings{}) << own;
    EXPECT_EQ(key, opens ? std::optional(secret("key")) : std::nullopt) << own;
  }
}

TEST(Acquaintances, AreSavedAndToldInOrderInMessagesThatFit) {
  Acquaintances met, restored;
  const Ticket any = ticket("a", "join");
  for (const Key& machine : crowd(500)) met.add({machine, std::string(kNameBytesMax, 'n'), any}), met.add({machine});
  restored.restore(met.save());
  std::vector<Acquaintance> told;
  while (told.size() < 500) {
    for (const AcquaintanceList& list : restored.answer({static_cast<std::uint32_t>(told.size())})) {
      ASSERT_LE(encode(list).size(), link::kMessageBytesMax);
      std::ranges::copy(std::get<AcquaintanceList>(decode(encode(list)).value()).machines, std::back_inserter(told));
    }
  }
  EXPECT_EQ(told, met.all());
  EXPECT_EQ(told.back().ticket, any);
}

}  // namespace
}  // namespace kestrel::trust::testing
