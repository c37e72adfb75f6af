#include "store/installing/renewal.hpp"

#include "store/homes/door.hpp"
#include "store/homes/homes.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::store {
namespace {

// The link is exchanged with its like in a new home, where a file that has just been saved over it would be kept.
Status exchange_link(const Context& context, const std::string& path, const Home& linked) {
  disk::FileSystem& disk = context.disk;
  const Home way_out = KESTREL_TRY(make_adoptive_home(context, disk::name_of(path), nullptr));
  Status renewed = disk.make_link(way_out.top, linked.link());
  if (renewed) renewed = disk.sync_folder(way_out.folder);
  if (renewed) renewed = disk.exchange(way_out.top, path);
  if (renewed) renewed = disk.sync_folder(context.config.out);
  KESTREL_TRY(remove_if_vacant(disk, way_out));
  return renewed;
}

// This needs no room, but the name is missing for a moment. restore_links gives it back after a kill.
Status move_link_and_back(disk::FileSystem& disk, const std::string& path, const Home& linked) {
  const std::string away = linked.memo(paths::kWayBackMemoSuffix);
  KESTREL_TRY(disk.rename(path, away));
  KESTREL_TRY(disk.rename_to_free(away, path));
  return disk.sync_folder(disk::parent_of(path));
}

// The fixed link is new only with a bundle's first tree. One that is yet to be followed is left to the switch.
Status renew_pointer(disk::FileSystem& disk, const records::Pointer& pointer) {
  if (!pointer.is_followed(disk)) return {};
  KESTREL_TRY(pointer.aim(disk));
  if (KESTREL_TRY(records::list_homes(disk, pointer.home.out(), disk::name_of(pointer.home.top))).size() > 1) return {};
  KESTREL_TRY(disk.remove(pointer.name()));
  return pointer.make_fixed_link(disk);
}

// It may have been made for this switch, and holds nothing then.
Status renew_links_folder(disk::FileSystem& disk, const std::string& links) {
  if (!disk.stat(links)) return {};
  remove_if_unused(disk, disk::join(links, records::kPointersFolder));
  remove_if_unused(disk, links);
  return disk.stat(links) ? Status{} : disk::make_own_folder(disk, disk::parent_of(links), links);
}

Status renew_name(const Context& context, const std::string& path, const Home& linked) {
  if (const auto pointer = KESTREL_TRY(records::Pointer::in_use(context.disk, path)))
    return renew_pointer(context.disk, *pointer);
  Status exchanged = exchange_link(context, path, linked);
  return exchanged ? exchanged : move_link_and_back(context.disk, path, linked);
}

// Wherever this stops, the ledger's forecast tells where the tree is.
Status renew_place(disk::FileSystem& disk, const Home& home, const std::string& staged) {
  if (!KESTREL_TRY(exists(disk, home.top))) return {};
  KESTREL_TRY(disk.rename_to_free(home.top, staged));
  KESTREL_TRY(disk.rename(staged, home.top));
  Status synced = disk.sync_folder(home.folder);
  return synced ? synced : disk.rename(home.top, staged);
}

}  // namespace

Status restore_link(disk::FileSystem& disk, const std::string& way_back, const std::string& path) {
  if (!KESTREL_TRY(exists(disk, way_back))) return {};
  Status made = disk.make_link(path, KESTREL_TRY(disk.read_link(way_back)));
  if (!made && made.error().kind != Error::Kind::exists) KESTREL_TRY(disk.rename_to_free(way_back, path));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(path)));
  KESTREL_TRY(disk::remove_tree(disk, way_back));
  return disk.sync_folder(disk::parent_of(way_back));  // or a power cut could bring it back after a withdrawal
}

void restore_links(disk::FileSystem& disk, const std::string& out) {
  for (const disk::Entry& entry : disk.list(paths::workshop(out)).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.ends_with(paths::kWayBackMemoSuffix)) continue;
    const std::string way_back = disk::join(paths::workshop(out), entry.name),
                      text = disk.read_link(way_back).value_or("");
    if (way_back.starts_with(paths::memos(out, disk::name_of(text))) && disk.stat(disk::join(out, text)))
      std::ignore = restore_link(disk, way_back, disk::join(out, disk::name_of(text)));  // or else its switch tries
  }
}

Status renew_switch(const Context& context, const Ledger& saved) {
  const std::string& out = context.config.out;
  if (saved.path != paths::installed(out, saved.head)) return {};
  const std::string& name = saved.switching ? saved.arriving : saved.home;
  if (name.empty() || !(saved.switching || saved.is_pending())) return {};
  const Home home = saved.home_named(name);
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(context.disk, saved.path, saved.head->name));
  // A tree is shown only once its place is durable.
  if (linked && linked->top == home.top) return renew_name(context, saved.path, home);
  if (!linked) KESTREL_TRY(renew_links_folder(context.disk, context.config.links));
  return saved.switching ? renew_place(context.disk, home, paths::staged(out, saved.head)) : Status{};
}

}  // namespace kestrel::store
