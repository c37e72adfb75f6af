// The mode, group and access list that a new entry gets: what the output folder passes on, less what is private.
#pragma once

#include <optional>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

// What a folder and the umask pass on.
struct Heritage {
  std::uint32_t group = 0;    // the peer's own, unless
  bool is_set_group = false;  // the folder is set-group-ID
  std::uint32_t closed = 0;   // permission bits, by the umask and the default access list
  AccessList rules;           // of that list, for named users and groups
  bool operator==(const Heritage&) const = default;

  static Result<Heritage> of(FileSystem& disk, const std::string& folder);
  // Whether it lets everybody read.
  [[nodiscard]] bool is_open() const { return closed == 0 && rules.empty(); }
};

// What one tree was given.
struct Given {
  Heritage heritage;
  bool is_private = false;

  [[nodiscard]] Bytes encode() const;
  static std::optional<Given> parse(ByteView body);
};

struct Permit {
  // The bits for reading and searching.
  static constexpr std::uint32_t kGroup = 0050, kOthers = 0005;

  std::uint32_t mode = 0, group = 0;
  AccessList list;

  // For a folder. A private version has a group of its own, and takes only those rules that shut somebody out.
  static Permit given(const Heritage& heritage, std::optional<std::uint32_t> private_group);
  // For when the entry cannot have its group, whose bits must not serve another.
  void level();
};

// Whether two access lists mean the same to an entry of this mode.
bool same_lists(const AccessList& one, const AccessList& other, std::uint32_t mode);
// Rules for named users and groups, as records hold them.
AccessList read_rules(Reader& in);

}  // namespace kestrel::disk
