#include "core/disk/readers.hpp"

#include <algorithm>
#include <set>

namespace kestrel::disk {
namespace {

using Id = std::optional<std::uint32_t>;

constexpr std::uint32_t kRead = 04, kReadAndSearch = 05;
constexpr std::uint32_t kNoGroup = UINT32_MAX;  // which the system gives to none

struct Named {
  std::set<Id> users{std::nullopt};
  std::set<std::uint32_t> groups{kNoGroup};

  explicit Named(std::span<const Readers> all) {
    for (const Readers& readers : all) {
      for (const auto& rule : readers.users) users.insert(rule.first);
      for (const auto& rule : readers.groups) groups.insert(rule.first);
    }
  }
};

bool all_let_in(std::span<const Readers> all, Id user, std::uint32_t group, std::uint32_t second = kNoGroup) {
  return std::ranges::all_of(all, [&](const Readers& it) { return it.lets_in(user, std::array{group, second}); });
}

}  // namespace

Readers Readers::of(const Permit& permit, bool is_folder) {
  const std::uint32_t needed = is_folder ? kReadAndSearch : kRead, mask = permit.mode >> 3 & 07;
  const auto enough = [&](std::uint32_t bits) { return (bits & needed) == needed; };
  Readers readers{.own_group = permit.group, .others = enough(permit.mode)};
  // Linux skips a list whose mask is empty, and so treats those whom it names as others.
  if (permit.list.empty() || mask == 0) {
    readers.groups[permit.group] = enough(mask);
    return readers;
  }
  for (const AccessRule& rule : permit.list) {
    auto& rules = rule.kind == AccessRule::Kind::user ? readers.users : readers.groups;
    rules[rule.kind == AccessRule::Kind::own_group ? permit.group : rule.id] |= enough(rule.bits & mask);
  }
  return readers;
}

bool Readers::lets_in(Id user, std::span<const std::uint32_t> member_of) const {
  if (const auto rule = user ? users.find(*user) : users.end(); rule != users.end()) return rule->second;
  bool named = false;
  for (const std::uint32_t group : member_of) {
    const auto rule = groups.find(group);
    if (rule != groups.end() && rule->second) return true;
    named = named || rule != groups.end();
  }
  return others && !named;
}

// One of a user's groups decides for each of the three, so no user in more groups need be tried.
bool Readers::shuts_out_any_of(const Readers& one, const Readers& other) const {
  if (*this == one || *this == other) return false;
  const Named named(std::array{*this, one, other});
  for (const Id user : named.users) {
    for (auto first = named.groups.begin(); first != named.groups.end(); ++first) {
      for (auto second = first; second != named.groups.end(); ++second) {
        const auto is_shut_out = [&](std::uint32_t third) {
          const std::array in{*first, *second, third};
          return !lets_in(user, in) && one.lets_in(user, in) && other.lets_in(user, in);
        };
        if (std::any_of(second, named.groups.end(), is_shut_out)) return true;
      }
    }
  }
  return false;
}

Readers Readers::common_to(std::span<const Readers> all) {
  const Named named(all);
  Readers common{.own_group = all.front().own_group, .others = all_let_in(all, std::nullopt, kNoGroup)};
  const auto in_any_group = [&](Id user, std::uint32_t group) {
    return std::ranges::all_of(named.groups, [&](std::uint32_t also) { return all_let_in(all, user, group, also); });
  };
  for (const Id user : named.users) {
    if (!user) continue;
    const auto denies = [&](const Readers& it) { return it.users.contains(*user) && !it.users.at(*user); };
    if (const bool in = in_any_group(user, kNoGroup); in || std::ranges::any_of(all, denies)) common.users[*user] = in;
  }
  for (const std::uint32_t group : named.groups) {
    const bool in = in_any_group(std::nullopt, group), is_denied = !all_let_in(all, std::nullopt, group);
    if (group != kNoGroup && (in || (is_denied && common.others))) common.groups[group] = in;
  }
  const auto kept = std::ranges::find_if(all, [&](const Readers& it) { return in_any_group({}, it.own_group); });
  if (kept != all.end()) common.own_group = kept->own_group;
  return common;
}

Permit Readers::permit(std::uint32_t group) const {
  const auto bits = [](bool may_read) { return may_read ? kReadAndSearch : 0; };
  const std::uint32_t own = bits(groups.contains(group) && groups.at(group));
  Permit permit{0700 | Permit::kGroup | bits(others), group};
  for (const auto& [id, may_read] : users) permit.list.push_back({AccessRule::Kind::user, id, bits(may_read)});
  permit.list.push_back({AccessRule::Kind::own_group, UINT32_MAX, own});
  const bool denies = std::ranges::any_of(groups, [](const auto& rule) { return !rule.second; });
  for (const auto& [id, may_read] : groups) {
    const bool says_no_more = may_read && others && !denies && own != 0;
    if (id != group && !says_no_more) permit.list.push_back({AccessRule::Kind::group, id, bits(may_read)});
  }
  return permit.list.size() > 1 ? permit : Permit{0700 | own << 3 | bits(others), group};
}

}  // namespace kestrel::disk
