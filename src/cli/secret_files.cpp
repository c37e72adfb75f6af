#include "cli/secret_files.hpp"

#include <unistd.h>

#include "disk/files.hpp"
#include "host/fd.hpp"
#include "host/system.hpp"

namespace kestrel::cli {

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
  const std::string draft = fmt::format("{}.{}.new", target, ::getpid());
  const disk::Stat old = KESTREL_TRY(disk.stat(target));
  NewSecretFiles files;
  KESTREL_TRY(files.create(draft, text));
  if (::lchown(draft.c_str(), old.owner, old.group) < 0) return host::system_failure("keep the owner of", target);
  const auto file = KESTREL_TRY(disk.open(draft, disk::Access::write));
  KESTREL_TRY(file->set_mode(old.mode));
  KESTREL_TRY(disk.rename(draft, target));
  return disk.sync_folder(disk::parent_of(target));
}

}  // namespace kestrel::cli
