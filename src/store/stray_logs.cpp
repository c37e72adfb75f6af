#include "store/stray_logs.hpp"

#include "disk/database_log.hpp"
#include "disk/files.hpp"
#include "store/databases.hpp"
#include "store/dates.hpp"
#include "store/sharing.hpp"

namespace kestrel::store {

bool is_database(disk::FileSystem& disk, const std::string& path) {
  if (disk::journal_of(disk, path).value_or(disk::Journal::none) != disk::Journal::none) return true;
  const auto found = disk.stat(path);
  return has_database_name(path) && found && found->kind == disk::Kind::file && found->size % kLeastPageBytes == 0;
}

bool has_whole_pages(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  return found && found->kind == disk::Kind::file && found->size > 0 && found->size % kLeastPageBytes == 0;
}

Result<std::optional<std::string>> find_stray_log(disk::FileSystem& disk, const std::string& successor,
                                                  std::int64_t after_ns) {
  const auto found = disk.stat(successor);
  if (found && (!is_stamped(*found) || found->modified_ns <= after_ns)) return std::nullopt;
  std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, successor));
  // A persistent journal may be idle, and another bundle may have such a name.
  if (log && log->ends_with("-journal") && !disk::has_log_header(disk, *log).value_or(true)) log.reset();
  return log;
}

Status copy_with_log(disk::FileSystem& disk, const std::string& database, const std::string& name,
                     const std::string& log, const std::string& folder) {
  const auto fill = [&]() -> Status {
    KESTREL_TRY(disk::remove_tree(disk, folder));
    KESTREL_TRY(disk.make_private_folder(folder));
    KESTREL_TRY(copy_file(disk, log, disk::join(folder, name + log.substr(log.rfind('-')))));
    KESTREL_TRY(copy_file(disk, database, disk::join(folder, name)));
    return disk.sync_folder(folder);
  };
  Status filled = fill();
  if (!filled) std::ignore = disk::remove_tree(disk, folder);
  return filled;
}

}  // namespace kestrel::store
