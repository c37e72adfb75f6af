#include "store/inspect/companions.hpp"

#include "core/disk/database_log.hpp"
#include "core/disk/files.hpp"
#include "store/inspect/dates.hpp"

namespace kestrel::inspect {

// One that cannot be read may be anything, and a header may have decayed.
bool is_companion(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found || found->kind != disk::Kind::file) return false;
  if (path.ends_with("-shm")) return disk::has_index_header(disk, path).value_or(false);
  const Result<bool> applies = disk::has_log_header(disk, path);
  return applies.value_or(false) || ((!applies || path.ends_with("-wal")) && !is_stamped(*found));
}

Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path) {
  std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, path));
  return log && is_companion(disk, *log) ? log : std::nullopt;
}

Result<std::optional<std::uint32_t>> file_changed_by(disk::FileSystem& disk, const std::string& top,
                                                     const bundle::Tree& tree, const std::string& stranger) {
  const std::optional<std::string> logged = disk::logged_file(stranger);
  const std::optional<std::uint32_t> entry = logged ? tree.find(*logged) : std::nullopt;
  if (!entry || tree.entries()[*entry].kind != bundle::Entry::Kind::file) return std::nullopt;
  const Result<bool> changes = disk::may_hold_changes(disk, disk::join(top, stranger));
  if (!changes && !disk::means_absent(changes.error())) return tl::unexpected(changes.error());
  return changes.value_or(false) ? entry : std::nullopt;
}

}  // namespace kestrel::inspect
