#include "store/in_use.hpp"

#include <algorithm>

#include "disk/files.hpp"

namespace kestrel::store {

bool any_file(disk::FileSystem& disk, const std::string& path, const FileTest& test) {
  for (std::vector todo{path}; !todo.empty();) {
    const std::string at = std::move(todo.back());
    todo.pop_back();
    const disk::Stat stat = disk.stat(at).value_or(disk::Stat{});
    if (stat.kind == disk::Kind::file && test(at, stat)) return true;
    if (stat.kind != disk::Kind::folder) continue;
    for (const disk::Entry& entry : disk.list(at).value_or(std::vector<disk::Entry>{})) {
      todo.push_back(disk::join(at, entry.name));
    }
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

bool is_empty_file(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  return found && found->kind == disk::Kind::file && found->size == 0;
}

bool has_writer(disk::FileSystem& disk, const std::string& path) {
  return any_file(disk, path, [&](const std::string& at, const disk::Stat& /*stat*/) {
    const auto file = disk.open(at, disk::Access::read);
    return file ? (*file)->writers() == disk::Writers::some : file.error().kind == Error::Kind::busy;
  });
}

bool has_handle(disk::FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, disk::Access::read);
  return file && (*file)->has_other_handle();
}

bool in_use(disk::FileSystem& disk, const std::string& path) {
  const std::string principal(principal_of(path));
  return has_writer(disk, principal) || std::ranges::any_of(kCompanionSuffixes, [&](std::string_view suffix) {
           return has_writer(disk, principal + std::string(suffix));
         });
}

bool hides_writers(disk::FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, disk::Access::read);
  return !file || (*file)->writers() != disk::Writers::none;
}

bool has_outlasted_programs(disk::FileSystem& disk, const std::string& memo) {
  constexpr std::uint64_t kMemoBytesMax = 256;
  const std::string boot = disk.boot_id();
  if (boot.empty()) return false;
  const Result<Bytes> noted = disk::read_file(disk, memo, kMemoBytesMax);
  if (noted && !noted->empty()) return as_text(*noted) != boot;
  std::ignore = disk::replace_file(disk, memo, as_bytes(boot));
  return false;
}

}  // namespace kestrel::store
