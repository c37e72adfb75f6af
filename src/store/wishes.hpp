// What this machine's owner wants of a bundle's access: what was closed, or given to a group or by an access list.
//
// The installed tree shows that, and the owner changes it there. A record remembers it for the times when the tree
// cannot show it: while the version is private, or the entry is missing or withdrawn. See docs/formats/state.md.
#pragma once

#include <map>

#include "store/context.hpp"

namespace kestrel::store {

struct Wish {
  std::uint32_t closed = 0;            // permission bits, beyond those of the peer's umask
  std::optional<std::uint32_t> group;  // nothing for the one that it would get anyway
  disk::AccessList list;
  bool inherited =
      false;  // an earlier release let this private entry take readers from the output folder, which is no wish
  bool operator==(const Wish&) const = default;
};

// What a folder gives to the entries that are made in it.
struct Heritage {
  std::optional<std::uint32_t> group;
  disk::AccessList list;
  bool operator==(const Heritage&) const = default;

  static Result<Heritage> of(disk::FileSystem& disk, const std::string& folder);
};

// Whether the rule lets somebody read whom the mode does not name.
bool is_grant(const disk::AccessRule& rule);
// The system keeps rules by kind and ID.
void put_in_order(disk::AccessList& list);

// Adds a record's body to `record`, under its path, unless it is malformed.
void parse_wish(ByteView body, std::map<std::string, Wish>& record);

class Wishes {
 public:
  Wishes(const Shared& shared, const std::string& bundle_name);

  struct Found {
    Wish wish;
    bool in_tree = false;  // the installed entry is there, and is the peer's own
    // The entry's own grants, if its version is private. Those of the wish are then for public versions only.
    disk::AccessList private_grants;
  };
  // For an entry of the bundle. `is_private` is about the version that OUT/NAME holds.
  Result<Found> of(const std::string& relative, bool is_private);
  // Durably remembers all that OUT/NAME shows. Only a record that was `begun` before a private version can tell later
  // that others may be let in again.
  Status note(bool is_private, bool begin = false);
  // The access list of an entry about which nothing is wished. Valid after `of`.
  [[nodiscard]] const disk::AccessList& usual_list() const { return heritage_.list; }
  // Another may have changed the record.
  void forget() { loaded_ = false; }

 private:
  Status load();
  Status save();
  Result<Found> see(const std::string& relative, const disk::Stat& stat, bool is_private);
  static Found see_private_list(Wish wish, const Wish& before);
  void disown_heritage(Found& found) const;
  [[nodiscard]] Wish recorded(const std::string& relative) const;

  disk::FileSystem& disk_;
  std::string top_, path_;
  std::string spare_path_;  // a copy beside the tree, for when the state folder is lost
  Heritage heritage_;       // of the output folder
  bool loaded_ = false, begun_ = false;
  bool lacks_copy_ = false;             // only one of the two exists
  std::map<std::string, Wish> record_;  // only those that ask for something
};

}  // namespace kestrel::store
