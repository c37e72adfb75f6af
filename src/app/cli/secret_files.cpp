#include "app/cli/secret_files.hpp"

#include <unistd.h>

#include <cerrno>
#include <charconv>
#include <csignal>

#include "app/host/fd.hpp"
#include "app/host/system.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

std::string draft_of(const std::string& path, pid_t process) { return fmt::format("{}.{}.new", path, process); }

// A command that was killed may have left a whole copy of the file.
void remove_orphaned_drafts(disk::FileSystem& disk, const std::string& path) {
  const std::string folder = disk::parent_of(path), name = disk::name_of(path);
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.starts_with(name + '.')) continue;
    pid_t process = 0;
    std::from_chars(entry.name.data() + name.size() + 1, entry.name.data() + entry.name.size(), process);
    if (process <= 0 || entry.name != draft_of(name, process)) continue;
    if (process == ::getpid() || (::kill(process, 0) < 0 && errno == ESRCH))
      std::ignore = disk.remove(draft_of(path, process));
  }
}

}  // namespace

NewSecretFiles::~NewSecretFiles() {
  for (const std::string& path : created_) std::ignore = disk_.remove(path);
}

Status NewSecretFiles::create(const std::string& path, const std::string& text) {
  const auto file = KESTREL_TRY(disk_.open(path, disk::Access::create_private));
  created_.push_back(path);
  if ((KESTREL_TRY(file->stat()).mode & 0077) != 0) {
    return failure(Error::Kind::bad_input,
                   "other users could read {}, since its file system keeps no modes. Choose a folder on another one",
                   path);
  }
  KESTREL_TRY(file->write(0, as_bytes(text)));
  KESTREL_TRY(file->sync());
  return disk_.sync_folder(disk::parent_of(path));
}

Status check_can_rewrite(const std::string& path) {
  host::PosixFileSystem disk;
  const Result<std::string> target = disk.resolve(path);
  const bool is_file = target && disk.stat(*target).value_or(disk::Stat{}).kind == disk::Kind::file;
  if (is_file && host::can_write_in(disk::parent_of(*target))) return {};
  return failure(Error::Kind::denied, "{} must be rewritten, and cannot be. Give a copy in a folder of your own", path);
}

Status rewrite_secret_file(const std::string& path, const std::string& text) {
  host::PosixFileSystem disk;
  const std::string target = KESTREL_TRY(disk.resolve(path));
  remove_orphaned_drafts(disk, target);
  const std::string draft = draft_of(target, ::getpid());
  const disk::Stat old = KESTREL_TRY(disk.stat(target));
  NewSecretFiles files;
  KESTREL_TRY(files.create(draft, text));
  if (::lchown(draft.c_str(), old.owner, old.group) < 0) return host::system_failure("keep the owner of", target);
  const auto file = KESTREL_TRY(disk.open(draft, disk::Access::write));
  const disk::AccessList list = KESTREL_TRY(disk.access_list(target));
  KESTREL_TRY(disk.set_access_list(draft, list));
  KESTREL_TRY(file->set_mode(old.mode));
  KESTREL_TRY(disk.rename(draft, target));
  return disk.sync_folder(disk::parent_of(target));
}

}  // namespace kestrel::cli
