#include "core/disk/databases.hpp"

#include <algorithm>

#include "core/disk/database_log.hpp"
#include "core/disk/files.hpp"
#include "core/disk/in_use.hpp"

namespace kestrel::disk {
namespace {

// An encrypted database has no header, and no log until its program first reads it. It has at least two pages, and even
// its first bytes look random, which those of hardly any other format do.
bool looks_encrypted(FileSystem& disk, const std::string& path, std::uint64_t size) {
  constexpr std::size_t kPageBytes = 1024, kValuesMin = 230;  // random bytes have 251 values, give or take 2
  if (size % kPageBytes != 0 || size < 2 * kPageBytes) return false;
  std::array<std::uint8_t, kPageBytes> first{};
  const auto file = disk.open(path, Access::read);
  return file && read_exactly(**file, 0, first) && std::set(first.begin(), first.end()).size() >= kValuesMin;
}

// All that shows of one that is still empty, or is encrypted and idle.
bool has_database_name(std::string path) {
  constexpr std::array kEndings{".db", ".db3", ".s3db", ".sqlite", ".sqlite3", ".sqlitedb", ".gpkg", ".mbtiles"};
  std::ranges::transform(path, path.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return std::ranges::any_of(kEndings, [&](std::string_view ending) { return path.ends_with(ending); });
}

// SQLite takes a file of one byte for an empty one.
bool is_blank(std::uint64_t size) { return size <= 1; }

}  // namespace

bool may_be_database(FileSystem& disk, const std::string& path, std::uint64_t size) {
  return is_blank(size) || has_database_name(path) || journal_of(disk, path) != Journal::none ||
         looks_encrypted(disk, path, size);
}

Status Databases::refresh() {
  const Result<Stat> top = disk_.stat(top_);
  if (!top && !means_absent(top.error())) return tl::unexpected(top.error());
  if (!top || top->kind != Kind::folder) {
    const auto exists = [&](const std::string& path) { return disk_.stat(path).has_value(); };
    for (const std::string& path : {top_, top_ + "-wal"}) examine(path, exists);
    return {};
  }
  std::vector<std::string> changed;
  if (folders_.empty()) changed.push_back(top_);
  for (const auto& [folder, stat] : folders_) {
    if (disk_.stat(folder) != stat) changed.push_back(folder);
  }
  return search_folders(std::move(changed));
}

Status Databases::search_folders(std::vector<std::string> todo) {
  while (!todo.empty()) {
    const std::string folder = std::move(todo.back());
    todo.pop_back();
    folders_[folder] = disk_.stat(folder).value_or(Stat{});
    const auto entries = disk_.list(folder);
    if (!entries && entries.error().kind == Error::Kind::io) return tl::unexpected(entries.error());
    if (!entries) continue;
    std::set<std::string> files;
    for (const Entry& entry : *entries) {
      std::string path = join(folder, entry.name);
      if (entry.kind == Kind::file) files.insert(path);
      if (entry.kind == Kind::folder && !folders_.contains(path)) todo.push_back(std::move(path));
    }
    for (const std::string& path : files) examine(path, [&](const std::string& it) { return files.contains(it); });
  }
  return {};
}

void Databases::examine(const std::string& path, const std::function<bool(const std::string&)>& exists) {
  const Result<Stat> stat = disk_.stat(path);
  if (stat ? stat->kind != Kind::file : means_absent(stat.error())) return;
  if (const std::string principal(principal_of(path)); principal != path && path.ends_with("-wal")) {
    // The program of a database that has been removed still goes by this name.
    if (!exists(principal)) found_[path] = false;
  } else if (exists(path + "-wal") || exists(path + "-shm")) {
    found_[path] = true;
  } else if (!stat || exists(path + "-journal")) {
    found_[path] = false;
  } else {
    if (is_blank(stat->size)) empty_.insert(path);
    // One that cannot be read may be a database too.
    const Result<Journal> journal = is_blank(stat->size) ? Journal::none : journal_of(disk_, path);
    if (journal != Journal::none || has_database_name(path)) found_[path] = journal == Journal::write_ahead;
    if (journal == Journal::none && looks_encrypted(disk_, path, stat->size) && has_writer(disk_, path))
      found_[path] = false;
  }
}

std::vector<Database> Databases::list(bool with_empty_files) const {
  std::vector<Database> all;
  all.reserve(found_.size());
  for (const auto& [path, write_ahead] : found_) all.push_back({path, write_ahead});
  for (const std::string& path : empty_) {
    if (with_empty_files && !found_.contains(path)) all.push_back({path});
  }
  return all;
}

}  // namespace kestrel::disk
