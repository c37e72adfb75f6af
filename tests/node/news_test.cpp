#include "app/node/news.hpp"

#include <gtest/gtest.h>

namespace kestrel::node {
namespace {

bundle::SignedHead head_of(const std::string& name, std::uint64_t number) {
  return bundle::SignedHead::sign({.name = name, .number = number, .root = {.bytes = 1}}, {7}).value();
}

std::vector<Bytes> read_all(const News& news, std::uint64_t first) {
  std::vector<Bytes> heads;
  while (first < news.end()) {
    const auto page = news.from(first, membership::Gossip::kNewsBytesMax);
    EXPECT_LE(page.bytes.size(), membership::Gossip::kNewsBytesMax);
    for (const ByteView head : News::parse(page.bytes)) heads.push_back(to_bytes(head));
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

}  // namespace
}  // namespace kestrel::node
