// The operator's list of the machines that must hold a copy.
// docs/guide/monitoring.md has the forms that it may take.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/base/bytes.hpp"
#include "core/base/result.hpp"

namespace kestrel::verdict {

constexpr std::size_t kRosterFileBytesMax = 32 << 20;
// Fewer could be the number that a store has given the machine.
constexpr std::size_t kRosterIdDigitsMin = 16;

struct Machine {
  std::string name;
  std::optional<std::string> site;  // if the roster gives one
  std::string id;                   // likewise: the start of its key, in lower case

  // Whether a key that has this machine's name is meant.
  [[nodiscard]] bool may_have(ByteView key) const { return id.empty() || to_hex(key).starts_with(id); }
  bool operator==(const Machine&) const = default;
};
using Roster = std::vector<Machine>;

// The same for names or sites that differ only in letter case, in how an accent is encoded, or in spaces around them.
std::string key_of(std::string_view label);

struct RosterFile {
  Roster machines;  // never none, and no name twice unless with different ids
  std::vector<std::string> titles;
  bool has_idle_ids = false;  // a column is headed as for ids, but no cell of it is one
  // The keys of its titles, its comments and its heading of names, any of which could be a machine's name after all.
  std::set<std::string> passed_over;
};

// From a list or a table. An error reads on from the file's name.
Result<RosterFile> parse_roster(ByteView file);

}  // namespace kestrel::verdict
