#include "app/node/news.hpp"

#include <gmock/gmock.h>

namespace kestrel::node {
namespace {

constexpr link::ConnectionId kContact{1};

bundle::SignedHead head_of(const std::string& name, std::uint64_t number) {
  return bundle::SignedHead::sign({.name = name, .number = number, .root = {.bytes = 1}}, {7}).value();
}

std::vector<Bytes> read_all(const News& news, std::uint64_t first, News&& reader = {}) {
  std::vector<Bytes> heads;
  while (first < news.end()) {
    const auto page = news.from(kContact, first, membership::Gossip::kNewsBytesMax);
    EXPECT_LE(page.bytes.size(), membership::Gossip::kNewsBytesMax);
    for (const ByteView head : reader.read(kContact, page.bytes)) heads.push_back(to_bytes(head));
    first = page.end;
  }
  return heads;
}

TEST(NewsForContacts, TellsTheNewestHeadOfEachNameOnceInPages) {
  News news;
  for (int i = 0; i < 100; ++i) news.add(head_of("maps" + std::to_string(i), 2));
  EXPECT_EQ(read_all(news, 0).size(), 100U);
  const std::uint64_t told = news.end();
  for (const std::uint64_t number : {1, 2, 4, 3}) news.add(head_of("maps5", number));
  EXPECT_EQ(read_all(news, told), std::vector<Bytes>{to_bytes(head_of("maps5", 4).bytes())});
  EXPECT_EQ(read_all(news, 0).size(), 100U);
}

TEST(NewsForContacts, LeavesOutWhatTheContactsDigestShows) {
  News hub, laptop;
  for (int i = 0; i < 500; ++i) {
    hub.add(head_of(fmt::format("day-{}", i), i == 7 ? 2 : 1));
    laptop.add(head_of(fmt::format("day-{}", 499 - i), 1));
  }
  hub.add(head_of("orders", 1));
  hub.read(kContact, laptop.from(kContact, 0, membership::Gossip::kNewsBytesMax).bytes);
  const std::vector<Bytes> told = read_all(hub, 0);
  EXPECT_THAT(told,
              ::testing::IsSupersetOf({to_bytes(head_of("day-7", 2).bytes()), to_bytes(head_of("orders", 1).bytes())}));
  EXPECT_LT(told.size(), 10U);
  hub.remove(kContact);
  EXPECT_EQ(read_all(hub, 0).size(), 501U);
}

TEST(NewsForContacts, PutsAHeadBeforeTheDigestIfBothDoNotFit) {
  News news;
  for (int i = 0; i < 100; ++i) news.add(head_of(fmt::format("day-{}", i), 1));
  const std::size_t room = head_of("day-0", 1).bytes().size() + 10;
  const Bytes page = news.from(kContact, 0, room).bytes;
  EXPECT_LE(page.size(), room);
  EXPECT_EQ(News().read(kContact, page).size(), 1U);
}

}  // namespace
}  // namespace kestrel::node
