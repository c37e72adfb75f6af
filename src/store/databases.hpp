// Finds the files of a tree that may be SQLite databases, whoever put them there.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "disk/file_system.hpp"

namespace kestrel::store {

constexpr std::uint64_t kLeastPageBytes = 512;

// All that shows of one that is still empty, or is encrypted and idle.
bool has_database_name(std::string path);

bool looks_encrypted(disk::FileSystem& disk, const std::string& path, std::uint64_t size);

struct Database {
  std::string path;
  bool write_ahead = false;  // it is known to use such a log, which SQLite begins even for a file that has moved
};

class Databases {
 public:
  explicit Databases(disk::FileSystem& disk) : disk_(disk) {}

  // Looks at every file at or beneath `top`, which need not exist, and may be empty.
  Status search(const std::string& top);
  // Looks again, but only where names have changed since.
  Status refresh();
  [[nodiscard]] bool may_hide_some() const { return !closed_.empty() || !empty_.empty(); }
  // Counts this one too, if it is an empty file or would lie in a folder that could not be listed.
  void suppose(const Database& database);
  // Those with a write-ahead log come first.
  [[nodiscard]] std::vector<Database> list() const;

 private:
  Status search_folders(std::vector<std::string> todo);
  void examine(const std::string& path, const std::function<bool(const std::string&)>& exists);

  disk::FileSystem& disk_;
  std::string top_;
  std::map<std::string, disk::Stat> folders_;
  std::vector<std::string> closed_;
  std::set<std::string> empty_;        // as SQLite makes for a program that comes before its database
  std::map<std::string, bool> found_;  // by path: whether it has a write-ahead log
};

}  // namespace kestrel::store
