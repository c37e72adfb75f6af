#include "core/disk/permit.hpp"

#include <algorithm>

namespace kestrel::disk {
namespace {

constexpr std::uint32_t kSetGroupId = 02000, kOwner = 0700, kRead = 04;
constexpr std::uint32_t kGroup = Permit::kGroup, kOthers = Permit::kOthers;

}  // namespace

// The system ignores the umask where there is a default list. Here it binds all but those whom the list names.
Result<Heritage> Heritage::of(FileSystem& disk, const std::string& folder) {
  const Stat stat = KESTREL_TRY(disk.stat(folder));
  const bool is_set_group = (stat.mode & kSetGroupId) != 0;
  Heritage heritage{is_set_group ? stat.group : disk.user().group, is_set_group, disk.creation_mask()};
  for (const AccessList list = KESTREL_TRY(disk.default_access_list(folder)); const AccessRule& rule : list) {
    if (rule.kind == AccessRule::Kind::user || rule.kind == AccessRule::Kind::group) heritage.rules.push_back(rule);
    if (rule.kind == AccessRule::Kind::own_group) heritage.closed |= ~rule.bits << 3 & kGroup;
    if (rule.kind == AccessRule::Kind::others) heritage.closed |= ~rule.bits & kOthers;
  }
  heritage.closed &= kGroup | kOthers;
  return heritage;
}

Bytes Given::encode() const {
  Bytes body;
  Writer out(body);
  out.varint(heritage.group);
  out.varint(heritage.closed);
  out.varint(heritage.rules.size());
  for (const AccessRule& rule : heritage.rules) {
    out.varint(rule.kind == AccessRule::Kind::group ? 1 : 0);
    out.varint(rule.id);
    out.varint(rule.bits);
  }
  out.varint(is_private ? 1 : 0);
  return body;
}

std::optional<Given> Given::parse(ByteView body) {
  Reader in(body);
  Given given;
  given.heritage = {.group = in.varint32(), .closed = in.varint32(kGroup | kOthers), .rules = read_rules(in)};
  given.is_private = in.varint(1) == 1;
  return in.done() ? std::optional(std::move(given)) : std::nullopt;
}

Permit Permit::given(const Heritage& heritage, std::optional<std::uint32_t> private_group) {
  const std::uint32_t open = (private_group ? kGroup : kGroup | kOthers) & ~heritage.closed;
  Permit permit{kOwner | open, private_group.value_or(heritage.group)};
  for (const AccessRule& rule : heritage.rules) {
    if (!private_group) permit.list.push_back(rule);
    if (private_group && (rule.bits & kRead) == 0) permit.list.push_back({rule.kind, rule.id, 0});
  }
  if (permit.list.empty()) return permit;
  permit.mode |= kGroup;  // which is now the list's mask
  const auto groups = std::ranges::find(permit.list, AccessRule::Kind::group, &AccessRule::kind);
  permit.list.insert(groups, {AccessRule::Kind::own_group, UINT32_MAX, (open & kGroup) >> 3});
  return permit;
}

void Permit::level() {
  const auto own = std::ranges::find(list, AccessRule::Kind::own_group, &AccessRule::kind);
  const std::uint32_t both = (own == list.end() ? mode >> 3 : own->bits) & mode & kOthers;
  mode = (mode & ~kOthers) | both;
  if (own == list.end()) {
    mode = (mode & ~kGroup) | both << 3;
    return;
  }
  // The system lets in a user who is in any one group that may read, so this one could undo another's denial.
  const auto denies = [&](const AccessRule& rule) {
    return rule.kind == AccessRule::Kind::group && (both & ~rule.bits) != 0;
  };
  own->bits = std::ranges::any_of(list, denies) ? 0 : both;
}

bool same_lists(const AccessList& one, const AccessList& other, std::uint32_t mode) {
  return std::ranges::equal(one, other, [&](const AccessRule& first, const AccessRule& second) {
    return first.kind == second.kind && first.id == second.id &&
           ((first.bits ^ second.bits) & mode >> 6 & kOthers) == 0;
  });
}

AccessList read_rules(Reader& in) {
  AccessList rules(in.varint(in.left()));
  for (AccessRule& rule : rules)
    rule = {in.varint(1) == 1 ? AccessRule::Kind::group : AccessRule::Kind::user, in.varint32(), in.varint32(7)};
  return rules;
}

}  // namespace kestrel::disk
