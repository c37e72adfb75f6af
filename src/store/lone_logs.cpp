#include "store/lone_logs.hpp"

#include "bundle/names.hpp"
#include "disk/database_log.hpp"
#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/installer.hpp"
#include "store/modes.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/replaced.hpp"
#include "store/sharing.hpp"
#include "store/stoppers.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

Result<bool> same_bytes(disk::FileSystem& disk, const std::string& first, const std::string& second) {
  constexpr std::size_t kPieceBytes = 1 << 20;
  const auto one = KESTREL_TRY(disk.open(first, disk::Access::read));
  const auto other = KESTREL_TRY(disk.open(second, disk::Access::read));
  Bytes ours(kPieceBytes), theirs(kPieceBytes);
  for (std::uint64_t offset = 0; !ours.empty(); offset += kPieceBytes) {
    ours.resize(KESTREL_TRY(one->read(offset, ours)));
    theirs.resize(KESTREL_TRY(other->read(offset, theirs)));
    if (ours != theirs) return false;
  }
  return true;
}

// A date proves less than a log's header: tar keeps whole seconds, and half of those look like the store's.
bool is_signed(const disk::Stat& file) { return is_stamped(file) && !coarsely_dated(file); }

bool is_programs_file(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  return found && found->kind == disk::Kind::file && !is_signed(*found);
}

bool are_one_file(disk::FileSystem& disk, const std::string& first, const std::string& second) {
  const auto found = disk.stat(first);
  return found && same_file(disk, *found, second);
}

constexpr std::array<std::string_view, 2> kLogSuffixes{"-wal", "-journal"};

std::string copy_path(const std::string& staged, std::string_view suffix) {
  return fmt::format("{}{}{}", staged, paths::kSavedLogSuffix, suffix);
}

std::string kept_path(const std::string& staged, std::string_view suffix) {
  return fmt::format("{}{}{}", staged, paths::kKeptLogSuffix, suffix);
}

// The copy gets the date of the log's file, which is at `path`.
Status copy_log(disk::FileSystem& disk, const std::string& path, const std::string& log, const std::string& to) {
  const auto original = KESTREL_TRY(disk.open(log, disk::Access::read));
  const std::uint64_t size = KESTREL_TRY(original->stat()).size;
  const std::int64_t date = KESTREL_TRY(disk.stat(path)).modified_ns;
  const auto fill = [&](disk::File& copy) {
    Status copied = copy_range(*original, copy, 0, size);
    if (copied) std::ignore = copy.set_modified(date);
    return copied;
  };
  return disk::replace_file(disk, to, fill, disk::Access::create_private);
}

Status held_by_log(const Error& error, const std::string& log) {
  // Reading leaves an idle journal. This change of mode undoes what a journal holds, and then removes it.
  const char* remedy = log.ends_with("-journal")
                           ? "run `PRAGMA journal_mode=PERSIST; PRAGMA journal_mode=DELETE` on the database"
                           : "read from the database and close it";
  return failure(error.kind,
                 "{}. The log {} must leave with its database. Let the peer's user read and move that log, or "
                 "have its owner {}",
                 error.message, bundle::shown(log), remedy);
}

bool has_links(disk::FileSystem& disk, const std::string& staged) {
  const std::string probe = staged + std::string(paths::kCopySuffix);
  return disk::remove_tree(disk, probe) && disk.make_link(probe, ".") && disk.remove(probe);
}

// Whether there is a copy of this file's log, and nobody has written the file since that was made.
bool fits_copy(disk::FileSystem& disk, const std::string& staged, const std::string& path) {
  return std::ranges::any_of(kLogSuffixes, [&](std::string_view suffix) {
    const auto copy = disk.stat(copy_path(staged, suffix));
    const auto file = copy ? disk.stat(path) : copy;
    return file && file->kind == disk::Kind::file && file->modified_ns == copy->modified_ns;
  });
}

Status drop_copy(disk::FileSystem& disk, const std::string& staged) {
  for (const std::string_view suffix : kLogSuffixes) {
    if (!KESTREL_TRY(exists(disk, copy_path(staged, suffix)))) continue;
    KESTREL_TRY(disk.remove(copy_path(staged, suffix)));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(staged)));
  }
  return {};
}

// Gives the log that was swapped for a stopper to this database. The swap may have been cut short before it began.
Status give_kept_log(disk::FileSystem& disk, const std::string& staged, std::string_view suffix,
                     const std::string& database) {
  const std::string kept = kept_path(staged, suffix);
  if (!KESTREL_TRY(exists(disk, kept))) return {};
  KESTREL_TRY(is_stopper(disk, kept) ? disk.remove(kept) : disk.rename(kept, database + std::string(suffix)));
  return disk.sync_folder(disk::parent_of(staged));
}

// Programs may have begun another log by now. So this one goes with a copy of its file, or by itself if that has been
// written or removed.
Status set_kept_log_aside(const Context& context, const bundle::SignedHead& successor, const std::string& staged,
                          std::string_view suffix) {
  disk::FileSystem& disk = context.disk;
  const std::string path = paths::installed(context.config.out, successor), log = path + std::string(suffix);
  if (is_stopper(disk, log)) KESTREL_TRY(remove_stopper(disk, log));
  const std::string retired = KESTREL_TRY(next_replaced_path(context, successor, false));
  if (fits_copy(disk, staged, path)) {
    const std::string spare = staged + std::string(paths::kCopySuffix);
    KESTREL_TRY(disk::remove_tree(disk, spare));
    Status copied = copy_file(disk, path, spare);
    if (copied && fits_copy(disk, staged, path)) {
      KESTREL_TRY(disk.rename(spare, retired));
      KESTREL_TRY(disk.sync_folder(disk::parent_of(staged)));
      return give_kept_log(disk, staged, suffix, retired);
    }
    std::ignore = disk.remove(spare);
    KESTREL_TRY(std::move(copied));
  }
  KESTREL_TRY(disk.rename(kept_path(staged, suffix), retired));
  return disk.sync_folder(disk::parent_of(staged));
}

// The log has got its kept name as a second one, which needs neither room nor an inode. A program that makes the file
// anew deletes only the first.
Status move_with_linked_log(disk::FileSystem& disk, const std::string& path, std::string_view suffix,
                            const std::string& to) {
  Status moved = disk.sync_folder(disk::parent_of(to));
  if (moved) moved = disk.rename(path, to);
  if (!moved) std::ignore = put_log_back(disk, to, path);
  KESTREL_TRY(std::move(moved));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
  KESTREL_TRY(give_kept_log(disk, to, suffix, to));
  return move_companions(disk, path, to);
}

}  // namespace

Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path) {
  std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, path));
  const Result<bool> applies = log ? disk::has_log_header(disk, *log) : false;
  if (!applies && applies.error().kind == Error::Kind::io) return tl::unexpected(applies.error());
  if (!log || applies.value_or(false)) return log;
  // Its header may have decayed. A journal's may also have been cleared on purpose, and a text may have such a name.
  // One that the peer may not read can be anything.
  const auto found = disk.stat(*log);
  return (!applies || log->ends_with("-wal")) && found && !is_stamped(*found) ? log : std::nullopt;
}

Status save_log(const Context& context, const bundle::SignedHead& successor) {
  disk::FileSystem& disk = context.disk;
  const std::string staged = paths::staged(context.config.out, successor);
  KESTREL_TRY(admit_to_log(context, successor, staged));
  KESTREL_TRY(drop_copy(disk, staged));  // of an earlier try
  const std::string path = paths::installed(context.config.out, successor);
  const std::optional<std::string> log = KESTREL_TRY(own_log(disk, path));
  const Status copied = log ? copy_log(disk, path, *log, copy_path(staged, log->substr(path.size()))) : Status{};
  return copied || copied.error().kind != Error::Kind::denied ? copied : held_by_log(copied.error(), *log);
}

Status keep_from_log(disk::FileSystem& disk, const std::string& staged, const std::string& path) {
  for (const std::string_view suffix : kLogSuffixes) {
    if (!disk.stat(copy_path(staged, suffix))) continue;
    const std::string log = path + std::string(suffix), kept = kept_path(staged, suffix);
    Status swapped = swap_for_stopper(disk, log, kept);
    if (swapped) continue;
    const Error::Kind kind = swapped.error().kind;
    if (kind == Error::Kind::no_space || (kind == Error::Kind::io && has_links(disk, staged))) return swapped;
    // A drive that has no links denies them. If it has, the log may not be moved, as another user's in a sticky folder.
    if (kind == Error::Kind::denied && has_links(disk, staged)) return held_by_log(swapped.error(), log);
  }
  return {};
}

void keep_from_log_meanwhile(disk::FileSystem& disk, const std::string& staged, const std::string& path) {
  for (const std::string_view suffix : kLogSuffixes) {
    if (disk.stat(copy_path(staged, suffix)) && !exists(disk, kept_path(staged, suffix)).value_or(true))
      std::ignore = move_for_stopper(disk, path + std::string(suffix), kept_path(staged, suffix));
  }
}

Status put_log_back(disk::FileSystem& disk, const std::string& staged, const std::string& path) {
  for (const std::string_view suffix : kLogSuffixes) {
    const std::string kept = kept_path(staged, suffix), log = path + std::string(suffix);
    if (!KESTREL_TRY(exists(disk, kept))) continue;
    if (are_one_file(disk, kept, log)) {
      KESTREL_TRY(disk.remove(kept));
      KESTREL_TRY(disk.sync_folder(disk::parent_of(kept)));
      continue;
    }
    if (!is_stopper(disk, kept)) {
      if (!is_stopper(disk, log)) continue;
      if (KESTREL_TRY(disk.stat(log)).kind == disk::Kind::folder) KESTREL_TRY(remove_stopper(disk, log));
    }
    KESTREL_TRY(give_kept_log(disk, staged, suffix, path));
  }
  return {};
}

Status admit_to_log(const Context& context, const bundle::SignedHead& successor, const std::string& staged) {
  disk::FileSystem& disk = context.disk;
  const std::string path = paths::installed(context.config.out, successor);
  for (const std::string_view suffix : kLogSuffixes) {
    const std::string kept = kept_path(staged, suffix);
    if (!KESTREL_TRY(exists(disk, kept))) continue;
    if (is_stopper(disk, kept) || KESTREL_TRY(exists(disk, path))) KESTREL_TRY(put_log_back(disk, staged, path));
    if (KESTREL_TRY(exists(disk, kept))) KESTREL_TRY(set_kept_log_aside(context, successor, staged, suffix));
  }
  return {};
}

Status admit_by_date(const Context& context, const bundle::SignedHead& successor, const std::string& staged) {
  disk::FileSystem& disk = context.disk;
  if (!fits_copy(disk, staged, paths::installed(context.config.out, successor)) || fits_copy(disk, staged, staged) ||
      KESTREL_TRY(exists(disk, staged + std::string(paths::kLeavingSuffix))))
    return {};
  KESTREL_TRY(admit_to_log(context, successor, staged));
  return drop_copy(disk, staged);
}

Result<std::vector<std::string>> list_kept_logs(const Context& context, const std::string& bundle_name) {
  const std::string workshop = paths::workshop(context.config.out);
  const auto entries = context.disk.list(workshop);
  if (!entries && !means_absent(entries.error())) return tl::unexpected(entries.error());
  std::vector<std::string> names;
  for (const disk::Entry& entry : entries.value_or(std::vector<disk::Entry>{})) {
    if (entry.name.starts_with(bundle_name + paths::kLabelMark) && is_kept_log(entry.name))
      names.push_back(disk::join(workshop, entry.name.substr(0, entry.name.rfind('.'))));
  }
  return names;
}

Status clear_orphaned_log(const Context& context, const bundle::SignedHead& successor) {
  const std::string path = paths::installed(context.config.out, successor);
  if (KESTREL_TRY(exists(context.disk, path)) || !KESTREL_TRY(own_log(context.disk, path))) return {};
  close_workshop(context);
  const std::string to = KESTREL_TRY(next_replaced_path(context, successor, false));
  KESTREL_TRY(close_to_files(context.disk, to));
  return move_companions(context.disk, path, to);
}

Status move_with_log(disk::FileSystem& disk, const std::string& path, const std::string& to) {
  const std::optional<std::string> log = KESTREL_TRY(own_log(disk, path));
  if (!log) {
    KESTREL_TRY(move_companions(disk, path, to));
    return disk.rename(path, to);
  }
  const std::string suffix = log->substr(path.size()), copy = copy_path(to, suffix);
  const Status copied = copy_log(disk, path, *log, copy);
  if (swap_for_stopper(disk, *log, kept_path(to, suffix))) {
    Status moved = disk.rename(path, to);
    if (!moved) std::ignore = put_log_back(disk, to, path);
    std::ignore = disk.remove(copy);
    return moved;
  }
  if (!copied) {
    if (disk.make_hard_link(kept_path(to, suffix), *log)) return move_with_linked_log(disk, path, suffix, to);
    return failure(copied.error().kind,
                   "{}. On this drive the log {} needs a copy before its database can be removed. Opening and closing "
                   "that database once does away with the log",
                   copied.error().message, bundle::shown(*log));
  }
  // After a crash the file may be written on, and the copy fit it no more.
  KESTREL_TRY(close_to_files(disk, to));
  Status moved = disk.rename(copy, to + suffix);
  if (moved) moved = disk.sync_folder(disk::parent_of(to));
  if (moved) moved = disk.rename(path, to);
  if (!moved) std::ignore = disk.remove(to + suffix);
  KESTREL_TRY(std::move(moved));
  KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
  return move_companions(disk, path, to);
}

Status join_kept_log(disk::FileSystem& disk, const std::string& replaced) {
  const std::string name(disk::name_of(replaced));
  const std::string path =
      disk::join(disk::parent_of(disk::parent_of(replaced)), name.substr(0, name.find(paths::kLabelMark)));
  for (const std::string_view suffix : kLogSuffixes) {
    if (!KESTREL_TRY(exists(disk, kept_path(replaced, suffix))) || !KESTREL_TRY(exists(disk, replaced))) continue;
    // The kept log holds its stopper, beside which no program can begin an index, even for a file that it made anew.
    if (suffix == "-wal" && is_stopper(disk, path + "-wal") && is_programs_file(disk, path + "-shm")) {
      KESTREL_TRY(disk.rename(path + "-shm", replaced + "-shm"));
      KESTREL_TRY(disk.sync_folder(disk::parent_of(replaced)));
    }
    KESTREL_TRY(give_kept_log(disk, replaced, suffix, replaced));
  }
  return {};
}

Status hand_over_logs(const Context& context, const bundle::SignedHead& successor, const std::string& staged,
                      const std::string& to, bool barred) {
  disk::FileSystem& disk = context.disk;
  for (const std::string_view suffix : kLogSuffixes) {
    if (KESTREL_TRY(exists(disk, copy_path(staged, suffix)))) {
      KESTREL_TRY(disk.rename(copy_path(staged, suffix), to + std::string(suffix)));
      KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
    }
    KESTREL_TRY(give_kept_log(disk, staged, suffix, to));
  }
  const std::string path = paths::installed(context.config.out, successor);
  const std::optional<std::string> given = KESTREL_TRY(disk::unfolded_log(disk, to));
  // Earlier releases made neither a copy nor a mark.
  const bool had_log = given || !KESTREL_TRY(exists(disk, staged + std::string(paths::kSwitchingSuffix)));
  const std::string log = path + (given ? given->substr(to.size()) : "-wal");
  const bool stopped = had_log && is_stopper(disk, log);
  if (!barred && !stopped && (!had_log || !KESTREL_TRY(own_log(disk, path)) || has_writer(disk, path))) return {};
  KESTREL_TRY(move_companions(disk, path, to));
  return barred && stopped ? remove_stopper(disk, log) : Status{};
}

void drop_readers_log(disk::FileSystem& disk, const std::string& path, const disk::Stat& old_index) {
  const std::string log = path + "-wal", index = path + "-shm";
  const auto is_empty = [&] { return is_programs_file(disk, log) && disk.stat(log).value_or(disk::Stat{}).size == 0; };
  const bool is_old = is_programs_file(disk, index) && disk.stat(index).value_or(disk::Stat{}).inode == old_index.inode;
  if (!is_old || hides_writers(disk, path)) return;
  if (is_empty()) std::ignore = disk.remove(log);
  if (!disk.stat(log)) std::ignore = disk.remove(index);
}

Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  const std::optional<std::string> log = KESTREL_TRY(own_log(disk, from));
  const std::optional<std::string> present = KESTREL_TRY(disk::unfolded_log(disk, to));
  if (log && present && !are_one_file(disk, *log, *present) && !KESTREL_TRY(same_bytes(disk, *log, *present)))
    return {};
  for (const std::string_view suffix : kCompanionSuffixes) {
    const std::string companion = from + std::string(suffix);
    const auto found = disk.stat(companion);
    if (!found || found->kind != disk::Kind::file || (present && found->size == 0)) continue;
    if (!log && (is_signed(*found) || (suffix != "-shm" && found->size > 0))) continue;  // another bundle, or a text
    const std::string target = to + std::string(suffix);
    KESTREL_TRY(same_file(disk, *found, target) ? disk.remove(companion) : disk.rename(companion, target));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
  }
  return {};
}

}  // namespace kestrel::store
