#include "store/wishes.hpp"

#include "store/dates.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/records.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kSetGroupId = 02000, kGroup = 0050, kOthers = 0005, kRead = 04;
constexpr std::uint32_t kInheritedMark = 0100;  // among the closed bits

Bytes encode(const std::string& relative, const Wish& wish) {
  Bytes body;
  Writer out(body);
  out.sized(as_bytes(relative));
  out.varint(wish.closed | (wish.inherited ? kInheritedMark : 0));
  out.varint(wish.group ? std::uint64_t{*wish.group} + 1 : 0);
  for (const disk::AccessRule& rule : wish.list) {
    out.varint(static_cast<std::uint8_t>(rule.kind));
    out.varint(rule.id);
    out.varint(rule.bits);
  }
  return body;
}

}  // namespace

Result<Heritage> Heritage::of(disk::FileSystem& disk, const std::string& folder) {
  const disk::Stat stat = KESTREL_TRY(disk.stat(folder));
  Heritage heritage{.list = KESTREL_TRY(disk.default_access_list(folder))};
  if (heritage.list.size() == 1) heritage.list.clear();  // it names nobody, and so sets only the mode
  if ((stat.mode & kSetGroupId) != 0) heritage.group = stat.group;
  return heritage;
}

bool is_grant(const disk::AccessRule& rule) {
  return rule.kind != disk::AccessRule::Kind::own_group && (rule.bits & kRead) != 0;
}

void put_in_order(disk::AccessList& list) {
  std::ranges::sort(list, {}, [](const disk::AccessRule& rule) { return std::pair(rule.kind, rule.id); });
}

void parse_wish(ByteView body, std::map<std::string, Wish>& record) {
  Reader in(body);
  const std::string relative(as_text(in.sized()));
  const std::uint32_t bits = in.varint32(kInheritedMark | kGroup | kOthers);
  Wish wish{.closed = bits & ~kInheritedMark, .inherited = (bits & kInheritedMark) != 0};
  if (const std::uint64_t group = in.varint(UINT32_MAX); group != 0) wish.group = group - 1;
  while (in.left() > 0) {
    using Kind = disk::AccessRule::Kind;
    wish.list.push_back(
        {static_cast<Kind>(in.varint(static_cast<std::uint8_t>(Kind::group))), in.varint32(), in.varint32(7)});
  }
  if (in.done()) record[relative] = std::move(wish);
}

Wishes::Wishes(const Shared& shared, const std::string& bundle_name)
    : disk_(shared.disk),
      top_(disk::join(shared.config.out, bundle_name)),
      path_(disk::join(disk::join(shared.config.state, "access"), bundle_name)),
      spare_path_(disk::join(disk::join(paths::workshop(shared.config.out), "access"), bundle_name)) {}

Status Wishes::load() {
  heritage_ = KESTREL_TRY(Heritage::of(disk_, disk::parent_of(top_)));
  record_.clear();
  begun_ = false;
  auto file = disk_.open(path_, disk::Access::read);
  lacks_copy_ = file.has_value() != disk_.stat(spare_path_).has_value();
  if (!file && means_absent(file.error())) file = disk_.open(spare_path_, disk::Access::read);
  if (!file && !means_absent(file.error())) return tl::unexpected(file.error());
  const auto visit = [&](std::uint64_t /*offset*/, ByteView body) { parse_wish(body, record_); };
  // A damaged record may have lost a wish, so it opens nothing.
  if (file) begun_ = KESTREL_TRY(Records(Records::Kind::access).scan(**file, Unreadable::skip, visit));
  loaded_ = true;
  return {};
}

Status Wishes::save() {
  const Records records(Records::Kind::access);
  Bytes framed;
  for (const auto& [relative, wish] : record_) records.append(framed, encode(relative, wish));
  const auto write = [&](const std::string& path) -> Status {
    KESTREL_TRY(disk::make_private_folder(disk_, disk::parent_of(path)));
    return disk::replace_file(disk_, path, framed);
  };
  // A full output folder must not hold up a switch. The next note finds that the copy is missing.
  if (!write(spare_path_)) std::ignore = disk_.remove(spare_path_);
  KESTREL_TRY(write(path_));
  begun_ = true;
  return {};
}

Wish Wishes::recorded(const std::string& relative) const {
  const auto found = record_.find(relative);
  return found == record_.end() ? Wish{.list = heritage_.list} : found->second;
}

Result<Wishes::Found> Wishes::see(const std::string& relative, const disk::Stat& stat, bool is_private) {
  const bool is_file = stat.kind == disk::Kind::file;
  const Wish before = recorded(relative);
  if (!is_file && stat.kind != disk::Kind::folder) return Found{before};
  // Whoever may read a file may run it, if it becomes a program.
  const std::uint32_t open = stat.mode | (is_file && (stat.mode & 0100) == 0 ? (stat.mode & 0044) >> 2 : 0);
  Wish wish{.closed = (kGroup | kOthers) & ~open};
  if (is_private && begun_) {  // the publisher has closed it to others, which hides what the owner wants
    wish.closed = (wish.closed & kGroup) | (wish.closed & kGroup) >> 3 | (before.closed & kOthers);
  }
  wish.closed &= ~disk_.creation_mask();
  // A file that somebody has put in the place of the peer's came with that user's group and umask. It opens nothing.
  if (is_file && stat.owner != disk_.user().id && !is_stamped(stat)) {
    return Found{{wish.closed | before.closed, before.group, before.list, before.inherited}};
  }
  const std::uint32_t usual_group = is_private ? disk_.user().group : heritage_.group.value_or(disk_.user().group);
  if (wish.closed != 0 || stat.group != usual_group) wish.group = stat.group;
  const Result<disk::AccessList> list = disk_.access_list(disk::join(top_, relative));
  if (!list && !means_absent(list.error())) return tl::unexpected(list.error());
  wish.list = list.value_or(before.list);
  if (!is_private) return Found{std::move(wish), true};
  Found found = see_private_list(std::move(wish), before);
  if (!begun_ || before.inherited) disown_heritage(found);
  return found;
}

void Wishes::disown_heritage(Found& found) const {
  const auto passed_on = [&](const disk::AccessRule& rule) { return std::ranges::count(heritage_.list, rule) > 0; };
  found.wish.inherited = std::erase_if(found.private_grants, passed_on) > 0;
  if (!heritage_.group || found.wish.group != heritage_.group || heritage_.group == disk_.user().group) return;
  found.wish.group = disk_.user().group;
  found.wish.inherited = true;
}

Wishes::Found Wishes::see_private_list(Wish wish, const Wish& before) {
  Found found{std::move(wish), true};
  if (found.wish.list.empty()) return found;
  // The peer has left out the grants that it remembers. A rule that the owner has made since takes the place of one.
  const disk::AccessList shown = found.wish.list;
  std::ranges::copy_if(shown, std::back_inserter(found.private_grants), is_grant);
  std::erase_if(found.wish.list, is_grant);
  std::ranges::copy_if(before.list, std::back_inserter(found.wish.list), [&](const disk::AccessRule& rule) {
    return is_grant(rule) &&
           std::ranges::none_of(shown, [&](auto& it) { return it.kind == rule.kind && it.id == rule.id; });
  });
  put_in_order(found.wish.list);
  return found;
}

Result<Wishes::Found> Wishes::of(const std::string& relative, bool is_private) {
  if (!loaded_) KESTREL_TRY(load());
  const auto found = disk_.stat(disk::join(top_, relative));
  if (!found && found.error().kind == Error::Kind::io) return tl::unexpected(found.error());
  return see(relative, found.value_or(disk::Stat{}), is_private);
}

Status Wishes::note(bool is_private, bool begin) {
  KESTREL_TRY(load());
  bool changed = (begin && !begun_) || lacks_copy_;
  for (std::vector<std::string> todo{""}; !todo.empty();) {
    const std::string relative = std::move(todo.back()), path = disk::join(top_, relative);
    todo.pop_back();
    const auto found = disk_.stat(path);
    if (!found) continue;
    if (Wish wish = KESTREL_TRY(see(relative, *found, is_private)).wish; wish != recorded(relative)) {
      changed = true;
      record_.erase(relative);
      if (wish != recorded(relative)) record_.emplace(relative, std::move(wish));
    }
    if (found->kind != disk::Kind::folder || disk_.is_mount_point(path)) continue;
    for (const disk::Entry& entry : disk_.list(path).value_or(std::vector<disk::Entry>{})) {
      todo.push_back(disk::join(relative, entry.name));
    }
  }
  return changed ? save() : Status{};
}

}  // namespace kestrel::store
