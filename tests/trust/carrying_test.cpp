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

std::uint32_t pages_to_fetch(const SharedRecords& own, const SharedRecords& wanted) {
  Transfer transfer(wanted->summary(), own);
  std::uint32_t pages = 1;
  while (transfer.add(Page::of(*wanted, transfer.missing().at(0))) == Transfer::Outcome::gained) ++pages;
  EXPECT_EQ(Summary::of(transfer.bytes()), wanted->summary());
  return pages;
}

TEST(Transfer, FetchesOnlyTheEndUnlessTheStartDiffers) {
  const SharedRecords wanted = after(large(), {.join = id("next"), .revoked = {id("thief")}});
  EXPECT_EQ(pages_to_fetch(large(), wanted), 1);
  EXPECT_EQ(pages_to_fetch(after(fresh(), {.listed = crowd(200)}), wanted), Page::count(wanted->summary()));
}

TEST(Transfer, BeginsAgainAfterAFalsePage) {
  const SharedRecords wanted = after(fresh(), {.join = id("join")});
  Transfer transfer(wanted->summary(), fresh());
  Page forged = Page::of(*wanted, 0);
  forged.bytes[9] ^= 1;
  EXPECT_EQ(transfer.add(forged), Transfer::Outcome::spoilt);
  EXPECT_EQ(transfer.add(Page::of(*wanted, 0)), Transfer::Outcome::whole);
}

TEST(Credentials, TakeNoBytesInAFleetWithNoRecords) { EXPECT_EQ(Credentials{fresh()->summary()}.encode(), Bytes{}); }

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

TEST(Bulletins, BringAllListenersTheRecordsThroughLossAndOnlyMembersTheKey) {
  const SharedRecords before = after(large(), {.listed = {id("a"), id("thief")}});
  const SharedRecords records = after(before, {.join = id("next"), .revoked = {id("thief")}});
  BulletinWriter writer(records, secret("key"));
  Random random(1);
  for (const auto& [own, opens] : {std::pair{"a", true}, {"next", true}, {"thief", false}, {"join", false}}) {
    BulletinReader reader({secret(own)});
    BulletinReader::News all;
    for (std::size_t i = 0; i < 10 * writer.size(); ++i) {
      const ByteView bulletin = writer.next();
      const BulletinReader::News news = random.chance(0.3) ? BulletinReader::News{} : reader.read(bulletin, before);
      if (news.records) all.records = news.records;
      if (news.key) all.key = news.key;
    }
    EXPECT_EQ(all.records, to_bytes(records->bytes()));
    EXPECT_EQ(all.key, opens ? std::optional(secret("key")) : std::nullopt) << own;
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
