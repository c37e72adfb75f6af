// Tells a tree that was begun as a staged one from any other under a staged name, whatever has become of its records.
// Release 0.1.0 marked no switch, so a crash could leave an installed tree there. See docs/internals/formats/state.md.
//
// The mark also holds the tree's description, which is its version's head and index, and that follows the tree to its
// home. So a drive says what each of its trees is, with no help from the state folder.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

constexpr std::string_view kDescriptionMemoSuffix = ".index";

// Durably. Requires that the staged name is free, or that the version's ledger vouches for what is there.
Status mark_staging(const Context& context, const bundle::SignedHead& head);

// Writes the description into the mark, unless that has it. A tree can do without, so this does what the disk allows.
void describe_staged(const Context& context, const bundle::SignedHead& head, const bundle::Index& index);
// The room that this would take.
std::uint64_t bytes_to_describe(const Context& context, const bundle::SignedHead& head, const bundle::Index& index);
// The same for a tree that is durably in its home. It needs no room if the tree still has its mark.
void describe_installed(const Context& context, const Ledger& installed, const bundle::Index& index);

struct Description {
  Bytes head;  // as signed. Empty if there is none
  bundle::Pages pages;
};
// As much as can be read of the one in this file.
Description read_description(disk::FileSystem& disk, const std::string& path);
// The same of the tree in a home.
Description read_description(disk::FileSystem& disk, const std::string& out, const Home& home);
Result<bundle::Index> read_described_index(disk::FileSystem& disk, const Home& home, const bundle::SignedHead& head);

struct MarkedTree {
  std::string top;
  std::uint64_t number;  // of its version
  std::string mark;
};
// The trees of one bundle that have surely never been installed.
std::vector<MarkedTree> list_never_installed(const Context& context, const std::string& bundle_name);
// Those whose trees have gone. Nothing of this bundle may be being staged.
Status remove_idle_marks(const Context& context, const std::string& bundle_name);
// The same while `target` is being staged. Its own stays, and so does any that may describe a tree in a home.
Status remove_idle_marks_beside(const Context& context, const bundle::SignedHead& target);

}  // namespace kestrel::store
