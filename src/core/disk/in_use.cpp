#include "core/disk/in_use.hpp"

#include <algorithm>

#include "core/disk/files.hpp"

namespace kestrel::disk {

bool any_file(FileSystem& disk, const std::string& path, const FileTest& test) {
  for (Walk walk(disk, path); walk.next();) {
    if (walk.stat().kind == Kind::file && test(walk.path(), walk.stat())) return true;
  }
  return false;
}

std::string_view principal_of(std::string_view path) {
  for (const std::string_view suffix : kCompanionSuffixes) {
    if (!path.ends_with(suffix)) continue;
    const std::string_view principal = path.substr(0, path.size() - suffix.size());
    if (!principal.empty() && !principal.ends_with('/')) return principal;
  }
  return path;
}

bool is_empty_file(FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  return found && found->kind == Kind::file && found->size == 0;
}

bool has_writer(const Result<std::unique_ptr<File>>& file) {
  return file ? (*file)->writers() == Writers::some : file.error().kind == Error::Kind::busy;
}

bool has_writer(FileSystem& disk, const std::string& path) {
  return any_file(disk, path,
                  [&](const std::string& at, const Stat& /*stat*/) { return has_writer(disk.open(at, Access::read)); });
}

bool has_handle(FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, Access::read);
  return file && (*file)->has_other_handle();
}

bool in_use(FileSystem& disk, const std::string& path) {
  const std::string principal(principal_of(path));
  return has_writer(disk, principal) || std::ranges::any_of(kCompanionSuffixes, [&](std::string_view suffix) {
           return has_writer(disk, principal + std::string(suffix));
         });
}

bool hides_writers(FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, Access::read);
  return !file || (*file)->writers() != Writers::none;
}

bool has_outlasted_programs(FileSystem& disk, const std::string& memo) {
  constexpr std::uint64_t kMemoBytesMax = 256;
  const std::string boot = disk.boot_id();
  if (boot.empty()) return false;
  const Result<Bytes> noted = read_file(disk, memo, kMemoBytesMax);
  if (noted && !noted->empty()) return as_text(*noted) != boot;
  std::ignore = replace_file(disk, memo, as_bytes(boot));
  return false;
}

}  // namespace kestrel::disk
