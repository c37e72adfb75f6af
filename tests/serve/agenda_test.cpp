#include "swarm/serve/agenda.hpp"

#include <gmock/gmock.h>

#include "core/base/random.hpp"

namespace kestrel::serve {
namespace {

using testing::IsEmpty;
using testing::IsSupersetOf;

constexpr crypto::Secret kKey{7};

const bundle::SignedHead& head_of(int day, std::uint64_t number) {
  static std::map<std::pair<int, std::uint64_t>, bundle::SignedHead> heads;
  if (const auto known = heads.find({day, number}); known != heads.end()) return known->second;
  const bundle::Head head{.name = fmt::format("day-{}", day), .number = number, .root = {.bytes = 1}};
  return heads.emplace(std::pair(day, number), bundle::SignedHead::sign(head, kKey).value()).first->second;
}

// One end of a connection.
struct End {
  explicit End(int days) {
    for (int day = 0; day < days; ++day) catalogue.hear(head_of(day, 1));
    agenda = Agenda(catalogue);
  }
  void learn(int day, std::uint64_t number) {
    if (catalogue.hear(head_of(day, number))) agenda.on_changed(std::array{head_of(day, number)->name});
  }
  // Returns whether it had anything to say. It takes up so many batches of names.
  bool tell(End& other, int batches) {
    bool said = agenda.owes_digest();
    if (said) {
      const Bytes digest = agenda.take_digest().encode();
      digest_bytes += digest.size();
      other.agenda.compare(catalogue::Digest::parse(digest).value());
    }
    for (; batches > 0 && agenda.take_up([](const std::string&) { return 0; }); --batches) said = true;
    return said;
  }
  std::vector<std::string> names() {
    std::vector<std::string> all;
    for (const auto& [name, item] : agenda.items()) all.push_back(name);
    return all;
  }

  catalogue::Catalogue catalogue{crypto::public_key(kKey)};
  Agenda agenda;
  std::size_t digest_bytes = 0;
};

void talk(End& a, End& b) {
  for (bool said = true; said;) said = a.tell(b, 1), said |= b.tell(a, 1);
}

TEST(Agenda, HasAllOfAFewBundlesWithNoDigest) {
  End a(4), b(4);
  talk(a, b);
  EXPECT_EQ(a.names().size(), 4);
  EXPECT_EQ(a.digest_bytes + b.digest_bytes, 0);
}

TEST(Agenda, HasNoneOfManyThatBothKnowAndThenOnlyWhatIsNew) {
  End a(500), b(500);
  talk(a, b);
  EXPECT_THAT(a.names(), IsEmpty());
  a.learn(3, 2);
  talk(a, b);
  EXPECT_THAT(a.names(), testing::ElementsAre("day-3"));
  EXPECT_EQ(a.digest_bytes + b.digest_bytes, 8);
}

TEST(Agenda, HasLittleMoreThanTheDifference) {
  End a(500), b(499);
  a.learn(3, 2), b.learn(200, 2);
  talk(a, b);
  EXPECT_THAT(a.names(), IsSupersetOf({"day-3", "day-499"}));
  EXPECT_THAT(b.names(), testing::Contains("day-200"));
  EXPECT_LT(a.names().size() + b.names().size(), 20);
}

TEST(Agenda, StopsGrowingOnceANeighbourThatIsStartingHasFoundItsHeads) {
  End hub(500), laptop(0);
  for (int day = 0; day < 500; ++day) {
    laptop.learn(day, 1);
    if (day % 100 == 0) hub.tell(laptop, 1), laptop.tell(hub, 1);
  }
  talk(hub, laptop);
  EXPECT_LT(hub.names().size() + laptop.names().size(), 40);
}

TEST(Agenda, TellsANewcomerTheNewestFirstAndTheRestInAnOrderOfItsOwn) {
  std::set<std::string> told;
  for (std::uint64_t salt = 1; salt <= 10; ++salt) {
    End holder(500), newcomer(0);
    holder.agenda = Agenda(holder.catalogue, Random::mix(salt));
    for (int round = 0; round < 2; ++round) holder.tell(newcomer, 0), newcomer.tell(holder, 0);
    holder.tell(newcomer, 1);
    EXPECT_THAT(holder.names(), testing::Contains("day-499"));
    holder.tell(newcomer, 2);
    for (const std::string& name : holder.names()) told.insert(name);
  }
  EXPECT_GT(told.size(), 60);
}

TEST(Agenda, EndsWithEveryNameOfWhichTheNeighbourLacksAHead) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    Random random(seed);
    const auto days = [&] { return static_cast<int>(random.below(2) == 0 ? random.below(8) : 40); };
    std::array ends{std::make_unique<End>(days()), std::make_unique<End>(days())};
    for (auto steps = random.below(60); steps > 0; --steps) {
      const auto one = random.below(2);
      if (random.below(3) == 0) ends[one]->tell(*ends[1 - one], static_cast<int>(random.below(2)));
      ends[one]->learn(static_cast<int>(random.below(45)), 1 + random.below(3));
    }
    talk(*ends[0], *ends[1]);
    for (const std::size_t one : {0, 1}) {
      for (const bundle::SignedHead& head : ends[one]->catalogue.standing().all()) {
        const std::span theirs = ends[1 - one]->catalogue.standing().of(head->name);
        if (!theirs.empty() && !head.supersedes(theirs.front())) continue;
        EXPECT_TRUE(ends[one]->agenda.items().contains(head->name)) << "seed " << seed << ", " << head->name;
      }
    }
  }
}

TEST(Digest, HasOneCellOrASquare) {
  for (const std::size_t bytes : {0, 3, 12, 392}) EXPECT_FALSE(catalogue::Digest::parse(Bytes(bytes))) << bytes;
  EXPECT_TRUE(catalogue::Digest::parse(catalogue::Digest::fine(1'000'000).encode()));
}

}  // namespace
}  // namespace kestrel::serve
