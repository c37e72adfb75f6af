#include "store/installer.hpp"

#include "bundle/names.hpp"
#include "disk/database_log.hpp"
#include "store/aside.hpp"
#include "store/in_use.hpp"
#include "store/lone_logs.hpp"
#include "store/modes.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/replaced.hpp"
#include "store/stoppers.hpp"

namespace kestrel::store {
namespace {

Gate gate_for(const Context& context, const bundle::SignedHead& head, const std::string& arriving) {
  return {context.disk, paths::installed(context.config.out, head), arriving, context.config.open_files_max};
}

Status held_by_hook(const Context& context, const bundle::SignedHead& head) {
  return failure(Error::Kind::busy, "the --on-complete command is still using {}",
                 bundle::shown(paths::installed(context.config.out, head)));
}

Status check_no_hook(const Context& context, const bundle::SignedHead& head) {
  const auto& lock = context.config.switch_lock;
  return !lock || lock->is_free(head->name) ? Status{} : held_by_hook(context, head);
}

// Every change of OUT/NAME passes through here. `location` is that of the version's own files, if it has any.
Status pass_without_hook(const Context& context, const bundle::SignedHead& head, const Location* location, Gate& gate,
                         const Gate::Move& move) {
  const auto& lock = context.config.switch_lock;
  if (lock && !lock->try_lock(head->name)) return held_by_hook(context, head);
  Status passed = gate.pass(move);
  if (lock) lock->unlock(head, location != nullptr && location->top == paths::installed(context.config.out, head));
  return passed;
}

Result<std::string> clear_replaced_path(const Context& context, const bundle::SignedHead& successor, bool damaged) {
  std::string to = KESTREL_TRY(next_replaced_path(context, successor, damaged));
  for (const std::string_view memo : {paths::kBootMemoSuffix, paths::kClosedMemoSuffix}) {
    KESTREL_TRY(disk::remove_tree(context.disk, to + std::string(memo)));  // of an earlier tree of that name
  }
  return to;
}

// `damaged` says that the tree at `from` is a damaged copy of `successor` itself. `staged` is the staged name in the
// switch that replaced it.
Status retire(const Context& context, const std::string& from, const std::string& staged,
              const bundle::SignedHead& successor, bool damaged) {
  const auto found = context.disk.stat(from);
  if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
  close_workshop(context);
  if (found->kind == disk::Kind::file && from == staged) KESTREL_TRY(admit_by_date(context, successor, staged));
  const std::string to = KESTREL_TRY(clear_replaced_path(context, successor, damaged));
  if (found->kind == disk::Kind::file) KESTREL_TRY(hand_over_logs(context, successor, staged, to, false));
  KESTREL_TRY(move_tree(context.disk, from, to));
  return context.disk.sync_folder(paths::workshop(context.config.out));
}

bool repairs(const Ledger& ledger) { return ledger.repair == Repair::staging; }

// After a switch without an exchange that got only half way, what was installed goes back.
Status bring_back(const Context& context, const Ledger& ledger) {
  const std::string leaving = paths::leaving(context.config.out, ledger.head);
  if (!KESTREL_TRY(exists(context.disk, leaving))) return {};
  const std::string staged = paths::staged(context.config.out, ledger.head);
  const std::string path = paths::installed(context.config.out, ledger.head);
  if (!KESTREL_TRY(exists(context.disk, path))) KESTREL_TRY(put_log_back(context.disk, staged, path));
  Status back = move_tree(context.disk, leaving, path);
  if (back || back.error().kind != Error::Kind::exists) return back;
  return retire(context, leaving, staged, ledger.head, repairs(ledger));
}

// Ends a withdrawal that was cut short between a file and its log.
Status send_log_after(const Context& context, const bundle::SignedHead& withdrawal) {
  const std::string path = paths::installed(context.config.out, withdrawal);
  if (KESTREL_TRY(exists(context.disk, path))) return {};
  const std::vector<Replaced> trees = KESTREL_TRY(list_replaced(context, withdrawal->name));
  if (trees.empty() || !trees.back().replaced_by(context.config.out, withdrawal)) return {};
  const bool is_file = context.disk.stat(trees.back().top).value_or(disk::Stat{}).kind == disk::Kind::file;
  return is_file ? move_companions(context.disk, path, trees.back().top) : Status{};
}

// A kept log holds OUT/NAME, even if the records of its switch have been lost. `own` is a staged name to leave alone.
Status end_forgotten_switches(const Context& context, const bundle::SignedHead& head, const std::string& own = "") {
  for (const Replaced& tree : KESTREL_TRY(list_replaced(context, head->name)))
    KESTREL_TRY(join_kept_log(context.disk, tree.top));
  for (const std::string& staged : KESTREL_TRY(list_kept_logs(context, head->name))) {
    if (staged == own) continue;
    KESTREL_TRY(retire(context, staged + std::string(paths::kLeavingSuffix), staged, head, false));
    KESTREL_TRY(retire(context, staged, staged, head, false));
    KESTREL_TRY(admit_to_log(context, head, staged));
  }
  return {};
}

// What follows once a bundle of one file has left, in this run or an earlier one.
Status end_withdrawal(const Context& context, const bundle::SignedHead& successor) {
  const std::string top = paths::installed(context.config.out, successor);
  KESTREL_TRY(end_forgotten_switches(context, successor));
  KESTREL_TRY(send_log_after(context, successor));  // the file may go aside before the stoppers can be lifted
  const bool lifted = KESTREL_TRY(lift_stoppers(context.disk, top, top));
  // A version with files lifts them itself.
  if (!lifted && successor->withdrawn && !KESTREL_TRY(exists(context.disk, top))) {
    return failure(Error::Kind::busy,
                   "a program still has the database open that was at {}. The peer carries on by itself once that "
                   "program has closed it",
                   bundle::shown(top));
  }
  return send_log_after(context, successor);
}

}  // namespace

Result<bool> exists(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found && !means_absent(found.error())) return tl::unexpected(found.error());
  return found.has_value();
}

Installer::Installer(const Context& context, Account& account, Location& location)
    : context_(context),
      account_(account),
      location_(location),
      gate_(gate_for(context, account.ledger().head, paths::staged(context.config.out, account.ledger().head))) {}

Status Installer::approach() {
  KESTREL_TRY(bring_back(context_, account_.ledger()));
  const std::string staged = paths::staged(context_.config.out, account_.ledger().head);
  KESTREL_TRY(admit_to_log(context_, account_.ledger().head, staged));
  KESTREL_TRY(end_forgotten_switches(context_, account_.ledger().head, staged));
  // The stoppers of a file that has left may hold its log, which the next file must not get.
  const std::string top = paths::installed(context_.config.out, account_.ledger().head);
  if (!KESTREL_TRY(exists(context_.disk, top))) KESTREL_TRY(lift_stoppers(context_.disk, top, top));
  KESTREL_TRY(check_no_hook(context_, account_.ledger().head));
  return gate_.approach();
}

Status Installer::move_top(const std::string& to, bool exchange) {
  const std::scoped_lock gate(location_.gate);
  Status moved = exchange ? context_.disk.exchange(location_.top, to) : context_.disk.rename_to_free(location_.top, to);
  if (!moved && moved.error().kind == Error::Kind::exists) {
    return failure(Error::Kind::busy, "a program has just made {} anew", bundle::shown(to));
  }
  KESTREL_TRY(moved);
  location_.top = to;
  return {};
}

Status Installer::move_in() {
  const Ledger& ledger = account_.ledger();
  if (!KESTREL_TRY(exists(context_.disk, ledger.path))) return move_top(ledger.path, false);
  // It may have appeared only just now.
  if (!KESTREL_TRY(exists(context_.disk, paths::switching(context_.config.out, ledger.head))))
    KESTREL_TRY(mark_switch());
  Status exchanged = move_top(ledger.path, true);
  if (exchanged || exchanged.error().kind != Error::Kind::bad_input) return exchanged;

  // This file system cannot exchange. The name is missing for a moment, and never a mix of both.
  Status moved = move_tree(context_.disk, ledger.path, paths::leaving(context_.config.out, ledger.head));
  if (moved) keep_from_log_meanwhile(context_.disk, paths::staged(context_.config.out, ledger.head), ledger.path);
  if (moved) moved = context_.disk.sync_folder(context_.config.out);
  if (moved) moved = move_top(ledger.path, false);
  if (!moved) std::ignore = bring_back(context_, ledger);
  return moved;
}

Status Installer::move_out() {
  const Ledger& ledger = account_.ledger();
  const std::string staged = paths::staged(context_.config.out, ledger.head);
  account_.set_switching(true);  // a power cut may keep the move, and not its undoing
  const bool exchanged = KESTREL_TRY(exists(context_.disk, staged));
  KESTREL_TRY(move_top(staged, exchanged));
  return bring_back(context_, ledger);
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
  const auto found = context_.disk.stat(ledger.path);
  if (!found && !means_absent(found.error())) return tl::unexpected(found.error());
  const bool lone_file = found && found->kind == disk::Kind::file;
  const std::string staged = paths::staged(context_.config.out, ledger.head);
  const auto prepare = [&] {
    if (lone_file) return save_log(context_, ledger.head);
    const bool brings_file = context_.disk.stat(location_.top).value_or(disk::Stat{}).kind == disk::Kind::file;
    return brings_file ? clear_orphaned_log(context_, ledger.head) : Status{};
  };
  // A sync that has failed cannot just be repeated: the names must change again. So the gate then undoes the move.
  const auto keep = [&] {
    Status synced = context_.disk.sync_folder(context_.config.out);
    account_.set_switching(!synced);
    return synced;
  };
  // No program may find the old file's companions beside the new one. If this fails, settle() tries again.
  const auto finish = [&](bool barred) -> Status {
    if (!lone_file) return {};
    close_workshop(context_);
    const std::string to = KESTREL_TRY(next_replaced_path(context_, ledger.head, repairs(ledger)));
    return hand_over_logs(context_, ledger.head, staged, to, barred);
  };
  const auto there = [&] {
    Status moved = lone_file ? keep_from_log(context_.disk, staged, ledger.path) : Status{};
    if (moved) moved = move_in();
    if (lone_file && !moved) std::ignore = admit_to_log(context_, ledger.head, staged);
    return moved;
  };
  const auto back = [&] {
    Status moved = move_out();
    if (lone_file && moved) std::ignore = admit_to_log(context_, ledger.head, staged);
    return moved;
  };
  const auto old_index = context_.disk.stat(ledger.path + "-shm");
  const auto mend = [&](disk::FileSystem& disk) {
    const auto named = disk.stat(ledger.path);
    if (!lone_file || !named) return;
    // Whoever found the old file stopped would be tempted to remove the stopper.
    if (named->inode == found->inode) std::ignore = put_log_back(disk, staged, ledger.path);
    if (named->inode != found->inode && old_index) drop_readers_log(disk, ledger.path, *old_index);
  };
  const Gate::Move in{there, back, keep, [&](bool barred) { std::ignore = finish(barred); }, prepare, mend};
  Status switched = pass_without_hook(context_, ledger.head, &location_, gate_, in);
  if (location_.top == ledger.path) account_.set_place(Place::installed, location_.top);
  return switched;
}

// The ledger goes first. It still foretells the switch, so that a restart looks for itself where the files are.
Status Installer::undo() {
  const Ledger& ledger = account_.ledger();
  KESTREL_TRY(gate_.approach());
  account_.set_place(Place::staged, ledger.path);
  Status undone = account_.save();
  const Gate::Move out{[&] { return move_out(); }, [&] { return move_in(); }, [] { return Status{}; }};
  if (undone) undone = pass_without_hook(context_, ledger.head, &location_, gate_, out);
  if (location_.top == ledger.path) account_.set_place(Place::installed, ledger.path);
  return undone;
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
    if (!marked || (ledger.switching && ledger.path == paths::installed(out, ledger.head)))
      return admit_to_log(context, ledger.head, staged);
    // This ledger knows nothing of the switch: it is about another folder, or the records have been lost or set back.
    KESTREL_TRY(retire(context, staged, staged, ledger.head, repairs(ledger)));
  } else if (ledger.repair == Repair::linking && !marked) {
    KESTREL_TRY(disk::remove_tree(disk, staged));
    return disk.sync_folder(paths::workshop(out));
  } else if (KESTREL_TRY(exists(disk, staged)) || KESTREL_TRY(exists(disk, leaving))) {
    KESTREL_TRY(disk.sync_folder(out));
    KESTREL_TRY(retire(context, staged, staged, ledger.head, repairs(ledger)));
    KESTREL_TRY(retire(context, leaving, staged, ledger.head, repairs(ledger)));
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
  const std::string top = paths::installed(context.config.out, successor);
  KESTREL_TRY(check_no_hook(context, successor));
  KESTREL_TRY(end_withdrawal(context, successor));
  // Nothing arrives, even if the successor has a staged tree.
  Gate gate = gate_for(context, successor, paths::staged(context.config.out, successor) + ".none");
  KESTREL_TRY(gate.approach());
  const std::string to = KESTREL_TRY(clear_replaced_path(context, successor, false));
  bool lone_file = false;
  const auto there = [&]() -> Status {
    const auto found = context.disk.stat(top);
    if (!found) return means_absent(found.error()) ? Status{} : tl::unexpected(found.error());
    close_workshop(context);
    lone_file = found->kind == disk::Kind::file;
    KESTREL_TRY(lone_file ? move_with_log(context.disk, top, to) : move_tree(context.disk, top, to));
    return context.disk.sync_folder(paths::workshop(context.config.out));
  };
  const auto back = [&]() -> Status {
    if (!KESTREL_TRY(exists(context.disk, to))) return {};
    if (!KESTREL_TRY(exists(context.disk, top))) KESTREL_TRY(move_companions(context.disk, to, top));
    KESTREL_TRY(move_tree(context.disk, to, top));
    return put_log_back(context.disk, to, top);
  };
  const auto mend = [&](disk::FileSystem& disk) {
    const Result<bool> left = exists(disk, to), named = exists(disk, top);
    if (!left || !named) return;
    if (!*left && *named) std::ignore = put_log_back(disk, to, top);
    // Only its copy tells the old log from that of a file which a program has made anew.
    if (*left && disk::unfolded_log(disk, to).value_or(std::nullopt)) std::ignore = move_companions(disk, top, to);
  };
  const auto finish = [&](bool /*barred*/) { std::ignore = join_kept_log(context.disk, to); };
  const Gate::Move away{there, back, [] { return Status{}; }, finish, {}, mend};
  KESTREL_TRY(pass_without_hook(context, successor, nullptr, gate, away));
  KESTREL_TRY(context.disk.sync_folder(context.config.out));
  return lone_file ? end_withdrawal(context, successor) : Status{};
}

}  // namespace kestrel::store
