#include "store/homes/homes.hpp"

#include "store/homes/door.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/shared/staging_mark.hpp"

namespace kestrel::store {
namespace {

Result<Home> choose(const Context& context, const std::string& bundle_name, std::uint64_t number, const VersionId& id) {
  const std::string& out = context.config.out;
  KESTREL_TRY(make_door(context, bundle_name));
  const std::vector<Home> homes = KESTREL_TRY(records::list_homes(context.disk, out, bundle_name));
  // A serial comes again once its home has gone, but by then the door has another time.
  const disk::Stat door = KESTREL_TRY(context.disk.stat(paths::door(out, bundle_name)));
  Bytes seed(context.config.fresh_identity.begin(), context.config.fresh_identity.end());
  Writer(seed).fixed(static_cast<std::uint64_t>(door.changed_ns));
  const std::string name = records::name_home(number, homes.empty() ? 0 : homes.back().serial + 1, id, seed);
  return Home::named(out, bundle_name, name).value_or(Home{});
}

}  // namespace

Result<Home> choose_home(const Context& context, const bundle::SignedHead& head) {
  return choose(context, head->name, head->number, head.id());
}

Status make_home(const Context& context, const Home& home, bool is_private) {
  Status made = make_behind_door(context, home.folder, is_private);
  if (!made && made.error().kind != Error::Kind::exists) return made;
  Status synced = context.disk.sync_folder(disk::parent_of(home.folder));
  if (!synced) std::ignore = context.disk.remove(home.folder);  // only making it again can make it durable now
  return synced;
}

Result<Home> make_adoptive_home(const Context& context, const std::string& bundle_name,
                                const bundle::SignedHead* head) {
  Home home = KESTREL_TRY(choose(context, bundle_name, 0, head != nullptr ? head->id() : VersionId{}));
  KESTREL_TRY(make_home(context, home, false));  // the tree has modes of its own
  return home;
}

Result<bool> remove_if_vacant(disk::FileSystem& disk, const Home& home) {
  const std::vector<disk::Entry> entries = KESTREL_TRY(disk.list(home.folder));
  const bool has_link = entries.size() == 1 && entries.front().kind == disk::Kind::link;
  const std::string text = has_link ? disk.read_link(home.top).value_or("") : "";
  const bool is_own =
      text.starts_with(paths::kVersionsFolder) || records::Pointer::is_fixed_link(text, disk::name_of(home.top));
  if (!entries.empty() && !is_own) return false;
  KESTREL_TRY(disk.sync_folder(home.folder));  // or a power cut could bring back what has just left it
  if (has_link) KESTREL_TRY(disk.remove(home.top));
  KESTREL_TRY(disk.remove(home.folder));
  for (const std::string_view suffix :
       {paths::kBootMemoSuffix, paths::kDrainMemoSuffix, paths::kKeptMemoSuffix, paths::kJoinedMemoSuffix,
        paths::kGivenMemoSuffix, paths::kSlicesMemoSuffix, kClosedMemoSuffix, kClosersMemoSuffix, kSavedMemoSuffix,
        kDescriptionMemoSuffix})
    std::ignore = disk.remove(home.memo(suffix));
  return true;
}

Status keep_stranger(const Context& context, const std::string& bundle_name, const std::string& path,
                     const std::string& relative) {
  const Home home = KESTREL_TRY(make_adoptive_home(context, bundle_name, nullptr));
  const std::string to = disk::join(home.top, relative);
  Status moved = context.disk.set_folder_mode(home.folder, 0700);
  if (moved || context.disk.may_lack_modes(home.folder)) moved = disk::make_folders(context.disk, disk::parent_of(to));
  if (moved) moved = context.disk.rename(path, to);
  if (!moved) std::ignore = disk::remove_tree(context.disk, home.folder);
  return moved ? context.disk.sync_folder(disk::parent_of(to)) : moved;
}

}  // namespace kestrel::store
