#include "store/installer.hpp"

#include "disk/database_log.hpp"
#include "store/aside.hpp"
#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/replaced.hpp"

namespace kestrel::store {
namespace {

// A bundle of one file has its companions beside it in the output folder, where a name may also be another bundle's.
Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  const std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, from));
  if (log && !disk::has_log_header(disk, *log).value_or(false)) return {};
  for (const std::string_view suffix : kCompanionSuffixes) {
    const auto found = disk.stat(from + std::string(suffix));
    if (!found || found->kind != disk::Kind::file || (is_stamped(*found) && !coarsely_dated(*found))) continue;
    KESTREL_TRY(disk.rename(from + std::string(suffix), to + std::string(suffix)));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
  }
  return {};
}

// A replaced tree shares files with the installed one, which may be closed to others later. A program or a container
// that has the old folder open needs no way through the workshop.
void close_workshop(const Context& context) {
  const std::string workshop = paths::workshop(context.config.out);
  const auto found = context.disk.stat(workshop);
  if (found && (found->mode & 0077) != 0) std::ignore = context.disk.set_folder_mode(workshop, found->mode & ~0077U);
}

// `damaged` says that the tree at `from` is a damaged copy of `successor` itself.
Status retire(const Context& context, const std::string& from, const bundle::SignedHead& successor, bool damaged) {
  const auto found = context.disk.stat(from);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  close_workshop(context);
  const std::string to = KESTREL_TRY(next_replaced_path(context, successor, damaged));
  for (const std::string_view memo : {paths::kBootMemoSuffix, paths::kClosedMemoSuffix}) {
    KESTREL_TRY(disk::remove_tree(context.disk, to + std::string(memo)));  // of an earlier tree of that name
  }
  if (found->kind == disk::Kind::file) {
    KESTREL_TRY(move_companions(context.disk, paths::installed(context.config.out, successor), to));
  }
  KESTREL_TRY(move_tree(context.disk, from, to));
  return context.disk.sync_folder(paths::workshop(context.config.out));
}

bool repairs(const Ledger& ledger) { return ledger.repair == Repair::staging; }

// After a switch without an exchange that got only half way, what was installed goes back.
Status bring_back(const Context& context, const Ledger& ledger) {
  const std::string leaving = paths::leaving(context.config.out, ledger.head);
  if (!KESTREL_TRY(exists(context.disk, leaving))) return {};
  Status back = move_tree(context.disk, leaving, paths::installed(context.config.out, ledger.head));
  if (back || back.error().kind != Error::Kind::exists) return back;
  return retire(context, leaving, ledger.head, repairs(ledger));
}

}  // namespace

Result<bool> exists(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found && !means_absent(found.error())) return tl::unexpected(found.error());
  return found.has_value();
}

Status Installer::move_top(const std::string& to, bool exchange) {
  const std::scoped_lock gate(location_.gate);
  KESTREL_TRY(exchange ? context_.disk.exchange(location_.top, to) : context_.disk.rename(location_.top, to));
  location_.top = to;
  return {};
}

// A sync that has failed cannot just be repeated: the names must change again. So this undoes the move.
Status Installer::move_durably(bool exchange) {
  const std::string from = location_.top;
  KESTREL_TRY(move_top(account_.ledger().path, exchange));
  Status synced = context_.disk.sync_folder(context_.config.out);
  account_.set_switching(!synced);  // a power cut may keep the move, and not its undoing
  if (!synced) std::ignore = move_top(from, exchange);
  return synced;
}

Status Installer::switch_trees() {
  const Ledger& ledger = account_.ledger();
  KESTREL_TRY(bring_back(context_, ledger));
  if (!KESTREL_TRY(exists(context_.disk, ledger.path))) return move_durably(false);

  Status exchanged = move_durably(true);
  if (exchanged || exchanged.error().kind != Error::Kind::bad_input) return exchanged;

  // This file system cannot exchange. The name is missing for a moment, and never a mix of both.
  Status moved = move_tree(context_.disk, ledger.path, paths::leaving(context_.config.out, ledger.head));
  if (moved) moved = context_.disk.sync_folder(context_.config.out);
  if (moved) moved = move_durably(false);
  if (!moved && location_.top != ledger.path) std::ignore = bring_back(context_, ledger);
  return moved;
}

Status Installer::mark_switch() {
  const Ledger& ledger = account_.ledger();
  if (!KESTREL_TRY(exists(context_.disk, ledger.path))) return {};
  const std::string mark = paths::switching(context_.config.out, ledger.head);
  // If an earlier one has missed its sync, only a new name can be made durable. The ledger covers the gap.
  KESTREL_TRY(disk::remove_tree(context_.disk, mark));
  KESTREL_TRY(context_.disk.open(mark, disk::Access::create_new));
  return context_.disk.sync_folder(paths::workshop(context_.config.out));
}

Status Installer::install() {
  const Ledger& ledger = account_.ledger();
  Status switched = switch_trees();
  if (location_.top == ledger.path) account_.set_place(Place::installed, location_.top);
  return switched;
}

// The ledger goes first. It still foretells the switch, so that a restart looks for itself where the files are.
Status Installer::undo() {
  const Ledger& ledger = account_.ledger();
  const std::string staged = paths::staged(context_.config.out, ledger.head);
  const bool exchanged = KESTREL_TRY(exists(context_.disk, staged));
  account_.set_place(Place::staged, ledger.path);
  Status undone = account_.save();
  if (undone) undone = move_top(staged, exchanged);
  if (location_.top == ledger.path) account_.set_place(Place::installed, ledger.path);
  return undone ? bring_back(context_, ledger) : undone;
}

Status Installer::settle() {
  KESTREL_TRY(settle_switch(context_, account_.ledger()));
  account_.set_repair(Repair::none);
  return {};
}

Status unmark_switch(const Context& context, const bundle::SignedHead& head) {
  const std::string mark = paths::switching(context.config.out, head);
  if (!KESTREL_TRY(exists(context.disk, mark))) return {};
  // The move that has freed the staged name must be durable first.
  KESTREL_TRY(context.disk.sync_folder(paths::workshop(context.config.out)));
  KESTREL_TRY(context.disk.remove(mark));
  return context.disk.sync_folder(paths::workshop(context.config.out));
}

Status settle_switch(const Context& context, const Ledger& ledger) {
  disk::FileSystem& disk = context.disk;
  const std::string& out = context.config.out;
  const std::string staged = paths::staged(out, ledger.head), leaving = paths::leaving(out, ledger.head);
  const bool marked = KESTREL_TRY(exists(disk, paths::switching(out, ledger.head)));
  if (ledger.place != Place::installed) {
    KESTREL_TRY(bring_back(context, ledger));
    if (!marked || ledger.switching) return {};
    // This ledger knows nothing of the switch, so the records have been lost or set back since.
    KESTREL_TRY(retire(context, staged, ledger.head, repairs(ledger)));
  } else if (ledger.repair == Repair::linking && !marked) {
    KESTREL_TRY(disk::remove_tree(disk, staged));
    return disk.sync_folder(paths::workshop(out));
  } else if (KESTREL_TRY(exists(disk, staged)) || KESTREL_TRY(exists(disk, leaving))) {
    KESTREL_TRY(disk.sync_folder(out));
    KESTREL_TRY(retire(context, staged, ledger.head, repairs(ledger)));
    KESTREL_TRY(retire(context, leaving, ledger.head, repairs(ledger)));
  }
  return unmark_switch(context, ledger.head);
}

Result<bool> return_stray_log(const Context& context, const bundle::SignedHead& head, const std::string& relative) {
  const std::string path = disk::join(paths::installed(context.config.out, head), relative);
  const std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(context.disk, path));
  if (!log || !has_writer(context.disk, *log) || has_writer(context.disk, path)) return false;
  std::vector<std::string> open;
  for (const Replaced& tree : KESTREL_TRY(list_replaced(context, head->name))) {
    std::string twin = disk::join(tree.top, relative);
    if (has_writer(context.disk, twin) && !KESTREL_TRY(exists(context.disk, twin + log->substr(path.size())))) {
      open.push_back(std::move(twin));
    }
  }
  if (open.size() != 1) return false;
  KESTREL_TRY(move_companions(context.disk, path, open.front()));
  return !KESTREL_TRY(exists(context.disk, *log));
}

Status uninstall(const Context& context, const bundle::SignedHead& successor) {
  KESTREL_TRY(retire(context, paths::installed(context.config.out, successor), successor, false));
  return context.disk.sync_folder(context.config.out);
}

}  // namespace kestrel::store
