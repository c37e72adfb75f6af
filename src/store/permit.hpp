// Who may read one entry. It gets what the output folder passes on, less what is private, as the machine's owner has
// changed it. Whatever an installed entry shows beyond what it was given is such a change.
#pragma once

#include <optional>

#include "disk/file_system.hpp"

namespace kestrel::store {

// What every entry of a tree gets, unless the owner wishes otherwise.
struct Heritage {
  enum class Kind : std::uint8_t {
    open,
    reserved,    // a private version
    unrecorded,  // a private one that an earlier release installed, with the output folder's group and grants
  };
  Kind kind = Kind::open;
  std::uint32_t peer_group = 0;
  std::optional<std::uint32_t> group;  // of a set-group-ID output folder
  std::uint32_t closed = 0;            // permission bits, by the umask and the default access list
  disk::AccessList rules;              // of that list, for named users and groups
  // Release 0.1.0 did not date its files. In a tree that had no record, one that is no newer counts as the peer's.
  std::int64_t undated_until_ns = 0;
  bool operator==(const Heritage&) const = default;

  static Result<Heritage> of(disk::FileSystem& disk, const std::string& out, Kind kind);
  [[nodiscard]] std::uint32_t usual_group() const {
    return kind == Kind::reserved ? peer_group : group.value_or(peer_group);
  }
};

// What the owner has changed.
struct Wish {
  std::uint32_t closed = 0;  // as in Permit::open
  std::optional<std::uint32_t> group;
  disk::AccessList public_rules;   // made on a public version, so a private one gets only those that shut out
  disk::AccessList private_rules;  // which hold in every version
  // Once the owner has shut somebody out: the only grants of the output folder that the entry takes.
  std::optional<disk::AccessList> inherits;
  bool operator==(const Wish&) const = default;
};

struct Permit {
  // Bits for reading and searching, in the places of a mode. That of the owner holds the access list's mask.
  static constexpr std::uint32_t kMask = 0500, kGroup = 0050, kOthers = 0005, kAll = kMask | kGroup | kOthers;

  bool is_folder = false;
  std::uint32_t group = 0;
  std::uint32_t open = 0;
  disk::AccessList rules;  // for named users and groups

  static Permit given(const Heritage& heritage, const Wish& wish, bool is_folder);
  static Permit shown(const disk::Stat& stat, const disk::AccessList& list);

  // For when the entry cannot have its group, whose bits must not serve another.
  void level();
  struct Written {
    std::uint32_t mode;  // as for a folder
    disk::AccessList list;
  };
  [[nodiscard]] Written written() const;
};

// Whether two access lists mean the same to an entry of this mode.
bool same_lists(const disk::AccessList& one, const disk::AccessList& other, std::uint32_t mode);
bool has_grant(const disk::AccessList& rules);

// A file that a program has saved may be a new one, with the group and the list that any file would get. It opens
// nothing.
enum class Author : std::uint8_t { peer, program, other_user };

// The wish, with what the owner has done to an entry that was given `then` and it. What was closed stays so, even if
// the output folder or the umask would open it `now`.
Wish learn(Wish wish, const Permit& shown, Author author, const Heritage& then, const Heritage& now);

}  // namespace kestrel::store
