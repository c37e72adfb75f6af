#include "core/disk/databases.hpp"

#include <algorithm>

#include "core/disk/database_log.hpp"
#include "core/disk/files.hpp"
#include "core/disk/in_use.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::disk {
namespace {

// An encrypted database has no header, and no log until its program first reads it. It has at least two pages, and even
// its first bytes look random. The header of an image or an archive has a run of zeros, which random bytes have once in
// four million files.
bool looks_encrypted(File& file, std::uint64_t size) {
  constexpr std::size_t kPageBytes = 1024, kValuesMin = 230;  // random bytes have 251 values, give or take 2
  if (size % kPageBytes != 0 || size < 2 * kPageBytes) return false;
  std::array<std::uint8_t, kPageBytes> first{};
  return read_exactly(file, 0, first) && std::ranges::search_n(first, 4, 0).empty() &&
         std::set(first.begin(), first.end()).size() >= kValuesMin;
}

// SQLite takes a file of one byte for an empty one.
bool is_blank(std::uint64_t size) { return size <= 1; }

}  // namespace

bool has_database_name(std::string_view path) {
  constexpr std::array kEndings{".db", ".db3", ".s3db", ".sqlite", ".sqlite3", ".sqlitedb", ".gpkg", ".mbtiles"};
  std::string ending(path.substr(std::min(path.rfind('.'), path.size())));
  std::ranges::transform(ending, ending.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return std::ranges::count(kEndings, ending) > 0;
}

bool is_database(File& file, std::string_view name) {
  return has_database_name(name) || journal_of(file) != Journal::none;
}

bool may_be_database(File& file, std::string_view name, std::uint64_t size) {
  return is_blank(size) || is_database(file, name) || looks_encrypted(file, size);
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
    unlisted_.erase(folder);
    if (!entries && entries.error().kind == Error::Kind::denied) unlisted_.insert(folder);
    if (!entries) continue;
    std::set<std::string, std::less<>> files;
    const Pass pass;
    for (const Entry& entry : *entries) {
      if (entry.kind == Kind::file) files.insert(entry.name);
      if (entry.kind == Kind::folder && !folders_.contains(join(folder, entry.name)))
        todo.push_back(join(folder, entry.name));
    }
    const auto exists = [&](std::string_view path) { return files.contains(path.substr(path.rfind('/') + 1)); };
    for (const std::string& name : files) examine(join(folder, name), exists);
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
    if (is_blank(stat->size)) {
      const std::size_t name_at = path.rfind('/') + 1;
      std::vector<std::string>& names = empty_[path.substr(0, name_at)];
      const std::string name = path.substr(name_at);
      if (const auto at = std::ranges::lower_bound(names, name); at == names.end() || *at != name)
        names.insert(at, name);
    }
    const auto file = is_blank(stat->size) ? nullptr : disk_.open(path, Access::read).value_or(nullptr);
    // One that cannot be read may be a database too.
    if (file ? is_database(*file, path) : !is_blank(stat->size) || has_database_name(path)) {
      found_[path] = file && journal_of(*file) == Journal::write_ahead;
    } else if (file && looks_encrypted(*file, stat->size) && file->writers() == Writers::some) {
      found_[path] = false;
    }
  }
}

std::vector<Database> Databases::list(bool with_empty_files) const {
  std::vector<Database> all;
  all.reserve(found_.size());
  for (const auto& [path, write_ahead] : found_) all.push_back({path, write_ahead});
  if (!with_empty_files) return all;
  for_each_blank_file([&](const std::string& path) {
    if (!found_.contains(path)) all.push_back({path});
  });
  return all;
}

void Databases::for_each_blank_file(const std::function<void(const std::string& path)>& visit) const {
  for (const auto& [folder, names] : empty_) {
    for (const std::string& name : names) visit(folder + name);
  }
}

}  // namespace kestrel::disk
