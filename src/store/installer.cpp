#include "store/installer.hpp"

#include "store/paths.hpp"
#include "store/proof.hpp"

namespace kestrel::store {
namespace {

Status move_top(disk::FileSystem& disk, Location& location, const std::string& to, bool exchange) {
  const std::scoped_lock gate(location.gate);
  KESTREL_TRY(exchange ? disk.exchange(location.top, to) : disk.rename(location.top, to));
  location.top = to;
  return {};
}

// One version is installed twice if its files are removed, perhaps before the first install's pruning is done.
Result<std::string> free_replaced_path(const Context& context, const bundle::SignedHead& head) {
  for (int earlier = 0;; ++earlier) {
    std::string path = paths::replaced(context.config.out, head, earlier);
    if (!KESTREL_TRY(exists(context.disk, path))) return path;
  }
}

// A sync that has failed cannot just be repeated: the names must change again. So this undoes the move.
Status move_durably(const Context& context, Location& location, const std::string& to, bool exchange) {
  const std::string from = location.top;
  KESTREL_TRY(move_top(context.disk, location, to, exchange));
  Status synced = context.disk.sync_folder(context.config.out);
  if (!synced) std::ignore = move_top(context.disk, location, from, exchange);
  return synced;
}

Status switch_to(const Context& context, const bundle::SignedHead& head, Location& location) {
  disk::FileSystem& disk = context.disk;
  const std::string target = paths::installed(context.config.out, head);
  if (!KESTREL_TRY(exists(disk, target))) return move_durably(context, location, target, false);

  Status exchanged = move_durably(context, location, target, true);
  if (exchanged || exchanged.error().kind != Error::Kind::bad_input) return exchanged;

  // This file system cannot exchange. The name is missing for a moment, and never a mix of both.
  const std::string replaced = KESTREL_TRY(free_replaced_path(context, head));
  KESTREL_TRY(disk.rename(target, replaced));
  Status moved = disk.sync_folder(context.config.out);
  if (moved) moved = move_durably(context, location, target, false);
  if (!moved && location.top != target) std::ignore = disk.rename(replaced, target);
  return moved;
}

Status undo_switch(const Context& context, const bundle::SignedHead& head, Location& location) {
  const std::string staged = paths::staged(context.config.out, head);
  const bool exchanged = KESTREL_TRY(exists(context.disk, staged));
  KESTREL_TRY(move_top(context.disk, location, staged, exchanged));
  return settle_switch(context, head, false);
}

}  // namespace

Result<bool> exists(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found && !means_absent(found.error())) return tl::unexpected(found.error());
  return found.has_value();
}

Status Installer::install() {
  Status switched = switch_to(context_, account_.ledger().head, location_);
  if (location_.top == account_.ledger().path) account_.set_place(Place::installed, location_.top);
  return switched;
}

// The ledger goes first: while it says staged, a restart can tell by the inode where the files are.
Status Installer::undo() {
  const Ledger& ledger = account_.ledger();
  account_.set_place(Place::staged, ledger.path);
  Status undone = account_.save();
  if (undone) undone = undo_switch(context_, ledger.head, location_);
  if (location_.top == ledger.path) account_.set_place(Place::installed, ledger.path);
  return undone;
}

Status settle_switch(const Context& context, const bundle::SignedHead& head, bool installed) {
  disk::FileSystem& disk = context.disk;
  const std::string& out = context.config.out;
  const std::string staged = paths::staged(out, head);
  if (installed) {
    KESTREL_TRY(disk.sync_folder(out));
    if (!KESTREL_TRY(exists(disk, staged))) return {};
    const std::string replaced = KESTREL_TRY(free_replaced_path(context, head));
    KESTREL_TRY(disk.rename(staged, replaced));
    return disk.sync_folder(paths::workshop(out));
  }
  const std::string target = paths::installed(out, head), replaced = paths::replaced(out, head, 0);
  if (!KESTREL_TRY(exists(disk, replaced)) || KESTREL_TRY(exists(disk, target))) return {};
  return disk.rename(replaced, target);
}

}  // namespace kestrel::store
