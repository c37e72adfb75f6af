// Random modes, groups and access lists, judged by a model of the kernel's own check.
#include <gtest/gtest.h>

#include <set>

#include "core/base/random.hpp"
#include "core/disk/readers.hpp"

namespace kestrel::store {
namespace {

using disk::AccessRule;
using Kind = AccessRule::Kind;

constexpr std::array<std::uint32_t, 4> kGroups{100, 101, 102, 103};  // the first is the peer's
constexpr std::uint32_t kUsers = 3, kPeople = kUsers << kGroups.size();
constexpr std::uint64_t kSeeds = 5000;

// Each person is a user in some of the groups. No rule names the last user.
using People = std::set<std::uint32_t>;
bool is_in(std::uint32_t person, std::uint32_t group) { return (person / kUsers >> (group - kGroups[0]) & 1) != 0; }

// As posix_acl_permission and acl_permission_check in Linux.
bool lets_in(const disk::Permit& inode, std::uint32_t needed, std::uint32_t person) {
  const auto enough = [&](std::uint32_t bits) { return (bits & needed) == needed; };
  const std::uint32_t mask = inode.mode >> 3 & 07;
  if (inode.list.empty() || mask == 0) return enough(is_in(person, inode.group) ? mask : inode.mode);
  bool named = false;
  for (const AccessRule& rule : inode.list) {
    if (rule.kind == Kind::user && rule.id == person % kUsers) return enough(rule.bits & mask);
    if (rule.kind == Kind::user || !is_in(person, rule.kind == Kind::group ? rule.id : inode.group)) continue;
    if (enough(rule.bits & mask)) return true;
    named = true;
  }
  return !named && enough(inode.mode);
}

People people_of(const disk::Permit& inode, bool is_folder = true) {
  People people;
  for (std::uint32_t person = 0; person < kPeople; ++person) {
    if (lets_in(inode, is_folder ? 05 : 04, person)) people.insert(person);
  }
  return people;
}

People both(People one, const People& other) {
  std::erase_if(one, [&](std::uint32_t person) { return !other.contains(person); });
  return one;
}

std::uint32_t any_group(Random& random) { return kGroups.at(random.below(kGroups.size())); }
std::uint32_t any_bits(Random& random) { return std::array{0U, 01U, 04U, 05U, 05U, 05U, 07U}.at(random.below(7)); }

disk::AccessList any_rules(Random& random) {
  disk::AccessList rules;
  for (std::uint32_t user = 0; user + 1 < kUsers; ++user) {
    if (random.chance(0.2)) rules.push_back({Kind::user, user, any_bits(random)});
  }
  for (const std::uint32_t group : kGroups) {
    if (random.chance(0.15)) rules.push_back({Kind::group, group, any_bits(random)});
  }
  return rules;
}

disk::Permit any_permit(Random& random) {
  disk::Permit permit{0700 | any_bits(random) << 3 | any_bits(random), any_group(random), any_rules(random)};
  if (!permit.list.empty()) permit.list.push_back({Kind::own_group, UINT32_MAX, any_bits(random)});
  return permit;
}

disk::Heritage any_heritage(Random& random) {
  return {any_group(random), true, std::array{0U, 05U, 055U}.at(random.below(3)), any_rules(random)};
}

TEST(Permit, AClosingShowsJustIfSomebodyHasLostAccess) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Random random(seed);
    const bool is_folder = random.chance(0.5);
    const disk::Permit entry = any_permit(random), given = any_permit(random), door = any_permit(random);
    const People were_in = both(people_of(given, is_folder), people_of(door));
    ASSERT_EQ(disk::Readers::of(entry, is_folder)
                  .shuts_out_any_of(disk::Readers::of(given, is_folder), disk::Readers::of(door, true)),
              !std::ranges::includes(people_of(entry, is_folder), were_in))
        << seed;
  }
}

TEST(Permit, ADoorThatMatchesLetsInNobodyWhomItOrAnyEntryKeptOutWhicheverGroupItGets) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Random random(seed);
    const disk::Permit door = any_permit(random);
    std::vector all{disk::Readers::of(door, true)};
    People allowed = people_of(door);
    for (auto entries = 1 + random.below(3); entries > 0; --entries) {
      const bool is_folder = random.chance(0.5);
      const disk::Permit entry = any_permit(random);
      all.push_back(disk::Readers::of(entry, is_folder));
      allowed = both(allowed, people_of(entry, is_folder));
    }
    for (const std::uint32_t group : kGroups) {
      ASSERT_TRUE(std::ranges::includes(allowed, people_of(disk::Readers::common_to(all).permit(group)))) << seed;
    }
  }
}

TEST(Permit, AnOpenDoorThatMatchesOneEntryHasJustItsReaders) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Random random(seed);
    const disk::Permit entry = any_permit(random);
    const disk::Readers common = disk::Readers::common_to(
        std::array{disk::Readers::of({0755, kGroups[0]}, true), disk::Readers::of(entry, true)});
    const auto outside_peers_group = [](People people) {
      std::erase_if(people, [](std::uint32_t person) { return is_in(person, kGroups[0]); });
      return people;
    };
    ASSERT_EQ(outside_peers_group(people_of(common.permit(common.own_group))), outside_peers_group(people_of(entry)))
        << seed;
  }
}

TEST(Permit, APrivateVersionTakesNoReadersFromTheOutputFolder) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Random random(seed);
    for (const std::uint32_t person :
         people_of(disk::Permit::given(any_heritage(random), kGroups[0]), random.chance(0.5))) {
      ASSERT_TRUE(is_in(person, kGroups[0])) << seed;
    }
  }
}

TEST(Permit, AGroupThatCannotBeGivenLendsItsAccessToNoOther) {
  for (std::uint64_t seed = 0; seed < kSeeds; ++seed) {
    Random random(seed);
    const disk::Permit wanted =
        disk::Permit::given(any_heritage(random), random.chance(0.5) ? std::optional(kGroups[1]) : std::nullopt);
    disk::Permit got = wanted;
    got.level();
    got.group = any_group(random);
    ASSERT_TRUE(std::ranges::includes(people_of(wanted), people_of(got))) << seed;
  }
}

}  // namespace
}  // namespace kestrel::store
