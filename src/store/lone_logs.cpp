#include "store/lone_logs.hpp"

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

std::string copy_path(const Context& context, const bundle::SignedHead& successor, std::string_view suffix) {
  return fmt::format("{}{}{}", paths::staged(context.config.out, successor), paths::kSavedLogSuffix, suffix);
}

std::string kept_path(const Context& context, const bundle::SignedHead& successor) {
  return paths::staged(context.config.out, successor) + std::string(paths::kKeptLogSuffix);
}

// Gives the log that was swapped for a stopper to this database. The swap may have been cut short before it began.
Status give_kept_log(const Context& context, const bundle::SignedHead& successor, const std::string& database) {
  const std::string kept = kept_path(context, successor);
  if (!KESTREL_TRY(exists(context.disk, kept))) return {};
  KESTREL_TRY(is_stopper(context.disk, kept) ? context.disk.remove(kept)
                                             : context.disk.rename(kept, database + "-wal"));
  return context.disk.sync_folder(paths::workshop(context.config.out));
}

}  // namespace

Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path) {
  std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, path));
  const Result<bool> applies = log ? disk::has_log_header(disk, *log) : false;
  if (!applies && applies.error().kind == Error::Kind::io) return tl::unexpected(applies.error());
  if (!log || applies.value_or(false)) return log;
  // Its header may have decayed. A journal's may also have been cleared on purpose, and a text may have such a name.
  const auto found = disk.stat(*log);
  return log->ends_with("-wal") && found && !is_stamped(*found) ? log : std::nullopt;
}

Status save_log(const Context& context, const bundle::SignedHead& successor) {
  disk::FileSystem& disk = context.disk;
  KESTREL_TRY(admit_to_log(context, successor));              // before its copy goes
  for (const std::string_view suffix : kCompanionSuffixes) {  // of an earlier try
    if (!KESTREL_TRY(exists(disk, copy_path(context, successor, suffix)))) continue;
    KESTREL_TRY(disk.remove(copy_path(context, successor, suffix)));
    KESTREL_TRY(disk.sync_folder(paths::workshop(context.config.out)));
  }
  const std::string path = paths::installed(context.config.out, successor);
  const std::optional<std::string> log = KESTREL_TRY(own_log(disk, path));
  if (!log) return {};
  const auto original = KESTREL_TRY(disk.open(*log, disk::Access::read));
  const std::uint64_t size = KESTREL_TRY(original->stat()).size;
  const auto fill = [&](disk::File& copy) { return copy_range(*original, copy, 0, size); };
  return disk::replace_file(disk, copy_path(context, successor, log->substr(path.size())), fill,
                            disk::Access::create_private);
}

void keep_from_log(const Context& context, const bundle::SignedHead& successor) {
  if (!context.disk.stat(copy_path(context, successor, "-wal"))) return;
  const std::string path = paths::installed(context.config.out, successor);
  std::ignore = swap_for_stopper(context.disk, path, kept_path(context, successor));
}

Status admit_to_log(const Context& context, const bundle::SignedHead& successor) {
  disk::FileSystem& disk = context.disk;
  const std::string path = paths::installed(context.config.out, successor), kept = kept_path(context, successor);
  if (!KESTREL_TRY(exists(disk, kept))) return {};
  if (is_stopper(disk, kept) || (KESTREL_TRY(exists(disk, path)) && is_stopper(disk, path + "-wal")))
    return give_kept_log(context, successor, path);
  // The file may have been written without it, or is gone. So it is set aside by itself.
  if (is_stopper(disk, path + "-wal")) KESTREL_TRY(remove_stopper(disk, path + "-wal"));
  const std::string retired = KESTREL_TRY(next_replaced_path(context, successor, false));
  KESTREL_TRY(disk.rename(kept, retired));
  return disk.sync_folder(paths::workshop(context.config.out));
}

Status clear_orphaned_log(const Context& context, const bundle::SignedHead& successor) {
  const std::string path = paths::installed(context.config.out, successor);
  if (KESTREL_TRY(exists(context.disk, path)) || !KESTREL_TRY(own_log(context.disk, path))) return {};
  close_workshop(context);
  return move_companions(context.disk, path, KESTREL_TRY(next_replaced_path(context, successor, false)));
}

Status hand_over_logs(const Context& context, const bundle::SignedHead& successor, const std::string& to, bool barred) {
  for (const std::string_view suffix : kCompanionSuffixes) {
    const std::string copy = copy_path(context, successor, suffix);
    if (!KESTREL_TRY(exists(context.disk, copy))) continue;
    KESTREL_TRY(context.disk.rename(copy, to + std::string(suffix)));
    KESTREL_TRY(context.disk.sync_folder(disk::parent_of(to)));
  }
  KESTREL_TRY(give_kept_log(context, successor, to));
  const std::string path = paths::installed(context.config.out, successor);
  // Earlier releases made neither a copy nor a mark.
  const bool had_log = KESTREL_TRY(disk::unfolded_log(context.disk, to)) ||
                       !KESTREL_TRY(exists(context.disk, paths::switching(context.config.out, successor)));
  const bool stopped = had_log && is_stopper(context.disk, path + "-wal");
  if (!barred && !stopped && (!had_log || !KESTREL_TRY(own_log(context.disk, path)) || has_writer(context.disk, path)))
    return {};
  KESTREL_TRY(move_companions(context.disk, path, to));
  return barred && stopped ? remove_stopper(context.disk, path + "-wal") : Status{};
}

Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  const std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, from));
  if (log && !KESTREL_TRY(own_log(disk, from))) return {};
  const std::optional<std::string> present = KESTREL_TRY(disk::unfolded_log(disk, to));
  if (log && present && !KESTREL_TRY(same_bytes(disk, *log, *present))) return {};
  for (const std::string_view suffix : kCompanionSuffixes) {
    const std::string companion = from + std::string(suffix);
    const auto found = disk.stat(companion);
    if (!found || found->kind != disk::Kind::file || (present && found->size == 0)) continue;
    if (!log && is_signed(*found)) continue;
    KESTREL_TRY(disk.rename(companion, to + std::string(suffix)));
    KESTREL_TRY(disk.sync_folder(disk::parent_of(to)));
  }
  return {};
}

}  // namespace kestrel::store
