// Finds the files of a tree that may be SQLite databases, whoever put them there.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

// All that shows of one that is still empty, is encrypted and idle, or cannot be read.
bool has_database_name(std::string_view path);
// Whether a file has a database's name or SQLite's header.
bool is_database(File& file, std::string_view name);
// Whether it is one, is blank, or looks encrypted. Such a file must never have two names: each would get a log of its
// own, and SQLite would apply each to the other's pages.
bool may_be_database(File& file, std::string_view name, std::uint64_t size);

struct Database {
  std::string path;
  bool write_ahead = false;  // it is known to use such a log, which SQLite begins even for a file that has moved
};

class Databases {
 public:
  // `top` need not exist.
  Databases(FileSystem& disk, std::string top) : disk_(disk), top_(std::move(top)) {}

  // Looks at every file at or beneath the top. Later calls look only where names have changed since.
  Status refresh();
  [[nodiscard]] std::vector<Database> list(bool with_empty_files) const;
  void for_each_blank_file(const std::function<void(const std::string& path)>& visit) const;
  // The folders whose names this user may not read.
  [[nodiscard]] const std::set<std::string>& unlisted() const { return unlisted_; }

 private:
  Status search_folders(std::vector<std::string> todo);
  void examine(const std::string& path, const std::function<bool(const std::string&)>& exists);

  FileSystem& disk_;
  std::string top_;
  std::map<std::string, Stat> folders_;
  std::set<std::string> unlisted_;
  // As SQLite makes for a program that comes before its database. Their names, in order, by the rest of their path.
  std::map<std::string, std::vector<std::string>> empty_;
  std::map<std::string, bool> found_;  // by path: whether it has a write-ahead log
};

}  // namespace kestrel::disk
