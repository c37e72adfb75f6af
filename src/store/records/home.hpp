// The permanent folders of one bundle's trees, and the link that names one of them. See
// docs/internals/formats/state.md.
//
//   OUT/NAME -> _versions/NAME/NUMBER-DIGITS/NAME
//               `--- door ---'
//               `--------- home -----------'
//               `------------ top --------------'
//
// What lies in a home is never written or moved, and the home's name is never used again.
#pragma once

#include <optional>

#include "bundle/head.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

struct Ledger;

struct Home {
  std::string folder, top;
  std::uint64_t number = 0;  // of its version, or 0 if it is adopted
  std::uint32_t serial = 0;  // rises with each home of the bundle
  bool adopted = false;      // its tree has had the name OUT/NAME itself, so programs may know it by that path alone
  std::string id_digits;     // the first of its version's identity, as far as that was known

  // Nothing unless `name` is of the form that homes have.
  static std::optional<Home> named(const std::string& out, const std::string& bundle_name, const std::string& name);
  [[nodiscard]] std::string name() const;
  [[nodiscard]] std::string out() const;
  [[nodiscard]] bool is_of(const bundle::VersionId& version) const;
  // The text of a link to its top, from the output folder.
  [[nodiscard]] std::string link() const;
  // A note about it in the workshop.
  [[nodiscard]] std::string memo(std::string_view suffix) const;
};

// Oldest first.
Result<std::vector<Home>> list_homes(disk::FileSystem& disk, const std::string& out, const std::string& bundle_name);
// The home that `path`, which is OUT/NAME, leads to: by its link, or by the note about its pointer (see pointer.hpp).
Result<std::optional<Home>> linked_home(disk::FileSystem& disk, const std::string& path,
                                        const std::string& bundle_name);
// Where the files are that programs find at `path`, which is OUT/NAME. It follows only the peer's own link.
std::string shown_top(disk::FileSystem& disk, const std::string& path);
// Where there are no links, releases 0.3.0 and 0.3.1 moved a tree to OUT/NAME. This file says where the tree at `path`
// came from.
std::string origin_memo(const std::string& path);
struct Origin {
  std::optional<Home> home;
  Bytes head;  // as signed
};
Origin read_origin(disk::FileSystem& disk, const std::string& path);
// Fails with `damaged` if `path`, which is OUT/NAME, may have the tree of another version, earlier or later. That tree
// must never pass for this version's, even with all of its files: the rest would seem to be a user's additions. The
// peer and every command ask here.
Status check_shows(disk::FileSystem& disk, const std::string& state, const std::string& path,
                   const bundle::SignedHead& head);
// A real tree has no name that would tell its version. So one with an unsigned file may be a copy of an earlier
// version, unless it is where the ledger's version was installed, and has a file that was written for that.
bool may_be_earlier_copy(disk::FileSystem& disk, const std::string& state, const std::string& path,
                         const Ledger& ledger);

// The name of a home for that version. `number` is 0 for an adoptive one.
std::string name_home(std::uint64_t number, std::uint32_t serial, const bundle::VersionId& id, ByteView seed);

}  // namespace kestrel::records
