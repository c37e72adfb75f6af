#include "store/installing/renewal.hpp"

#include "store/homes/door.hpp"
#include "store/homes/homes.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

// The link is exchanged with its like in a new home, where a file that has just been saved over it would be kept.
Status renew_link(const Context& context, const std::string& path, const Home& linked) {
  disk::FileSystem& disk = context.disk;
  const Home way_out = KESTREL_TRY(make_adoptive_home(context, disk::name_of(path), nullptr));
  Status renewed = disk.make_link(way_out.top, linked.link());
  if (renewed) renewed = disk.sync_folder(way_out.folder);
  if (renewed) renewed = disk.exchange(way_out.top, path);
  if (renewed) renewed = disk.sync_folder(context.config.out);
  KESTREL_TRY(remove_if_vacant(disk, way_out));
  return renewed;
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

Status renew_switch(const Context& context, const Ledger& saved) {
  const std::string& out = context.config.out;
  if (saved.path != paths::installed(out, saved.head)) return {};
  if (saved.place == Place::staged) remove_if_unused(context.disk, disk::join(out, paths::kVersionsFolder));
  const std::string& name = saved.switching ? saved.arriving : saved.home;
  if (name.empty() || !(saved.switching || saved.is_pending())) return {};
  const Home home = saved.home_named(name);
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(context.disk, saved.path, saved.head->name));
  // A tree is shown only once its place is durable.
  if (linked && linked->top == home.top) return renew_link(context, saved.path, home);
  return saved.switching ? renew_place(context.disk, home, paths::staged(out, saved.head)) : Status{};
}

}  // namespace kestrel::store
