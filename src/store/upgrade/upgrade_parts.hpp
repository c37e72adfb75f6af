// The parts of upgrade.hpp. Nothing else knows what the releases that moved trees named in an output folder.
#pragma once

#include <set>

#include "store/homes/homes.hpp"
#include "store/records/earlier_switch.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store::upgrade {

constexpr const char *kSwitching = ".switching", *kGoing = ".going.";
constexpr const char* kAside = ".aside";  // names the folder in OUT/_aside that a user's files were being moved to

// The name of a tree, which need not be there any more: NAME@ID, NAME@ID.leaving, NAME@ID.N.old or NAME@ID.N.damaged.
struct Leftover {
  enum class Kind : std::uint8_t { old, damaged, leaving, staged };

  std::string top, staged;  // the second is NAME@ID
  Kind kind = Kind::staged;
  std::uint64_t serial = UINT64_MAX;  // N
  const Ledger* ledger = nullptr;     // of ID, which is the version that was to take OUT/NAME
  std::set<std::string> endings;      // of all the names that begin with `top`. Its own is the empty one

  [[nodiscard]] bool is_replaced() const { return kind == Kind::old || kind == Kind::damaged; }
};

inline bool is_file(disk::FileSystem& disk, const std::string& path) {
  return disk.stat(path).value_or(disk::Stat{}).kind == disk::Kind::file;
}

// Those releases gave the names of a database's logs to links or folders, so that SQLite could begin no log there.
bool is_stopper(disk::FileSystem& disk, const std::string& path);
// Of the tree at `top`, or beside it if it is one file.
std::vector<std::string> list_stoppers(disk::FileSystem& disk, const std::string& top);
// Durably. A file that it has displaced gets its name back.
Status remove_stopper(disk::FileSystem& disk, const std::string& path);
// Fails with `busy` if a stopper of OUT/NAME, which is `shown`, guards a database that a program has open.
Status check_unguarded(disk::FileSystem& disk, const std::string& shown, std::span<const std::string> stoppers,
                       std::span<const Leftover> leftovers);

// An adoptive home, to which no log that lies beside OUT/NAME will be sent.
Result<Home> make_joined_home(const Context& context, const std::string& bundle_name, const bundle::SignedHead* head);
// The logs of a bundle of one file could not move in one step with it. This puts each beside its own file again, or
// in a home of its own if that file cannot be found.
Status gather_logs(const Context& context, const std::string& shown, std::span<const Leftover> leftovers,
                   std::span<const Ledger* const> ledgers);

}  // namespace kestrel::store::upgrade
