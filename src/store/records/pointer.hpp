// How programs reach a bundle on a drive that cannot exchange two names, and so cannot safely replace one. See
// docs/internals/formats/state.md.
//
//   LINKS/NAME -> .current/NAME/NAME          the fixed link. It is OUT/NAME instead, if that drive has links
//   LINKS/.current/NAME -> OUT/_versions/NAME/HOME          the pointer, which one rename changes
//
// A note on the drive says where the pointer should lead, and outranks it. The pointer leads to a folder, so no program
// can save a file in its place, and none can make a file through the fixed link while the pointer is missing.
#pragma once

#include "store/records/home.hpp"

namespace kestrel::records {

constexpr std::string_view kPointersFolder = ".current";

struct Pointer {
  Home home;
  std::string links;       // LINKS
  bool is_in_out = false;  // the fixed link is OUT/NAME

  // By the note about `path`, which is OUT/NAME. Nothing if there is none.
  static Result<std::optional<Pointer>> read(disk::FileSystem& disk, const std::string& path);
  // The same, unless programs find something else at OUT/NAME in its stead.
  static Result<std::optional<Pointer>> in_use(disk::FileSystem& disk, const std::string& path);
  static bool is_fixed_link(const std::string& text, const std::string& bundle_name);

  // The path of the fixed link.
  [[nodiscard]] std::string name() const;
  [[nodiscard]] bool has_fixed_link(disk::FileSystem& disk) const;
  // Whether programs find the home by that path, and nothing else at OUT/NAME.
  [[nodiscard]] bool is_followed(disk::FileSystem& disk) const;

  // All that follow are durable.

  // For the work of a process that may have been killed before its syncs.
  void sync(disk::FileSystem& disk) const;
  // Writes the note, and then changes the pointer. Neither changes if LINKS is of no use.
  Status set(disk::FileSystem& disk) const;
  // Changes only the pointer.
  Status aim(disk::FileSystem& disk) const;
  // Replaces nothing, and fails with `exists` if something else has the name.
  Status make_fixed_link(disk::FileSystem& disk) const;
  // Renames the fixed link over another link, from `draft`. It is durable once make_fixed_link has been called.
  Status replace_link(disk::FileSystem& disk, const std::string& draft) const;
  // Removes the pointer, unless it has been given to another output folder. This needs no room.
  Status unset(disk::FileSystem& disk) const;
  // Does so, and then removes the note.
  Status forget(disk::FileSystem& disk) const;
};

// Durably removes the bundle's pointer, whichever output folder it leads to.
Status drop_pointer(disk::FileSystem& disk, const std::string& links, const std::string& bundle_name);
// If `links` has been lost, makes it again from the notes in `out`. That needs no record, and vouches for no file.
Status restore_pointers(disk::FileSystem& disk, const std::string& out, const std::string& links);

// Below, `path` is OUT/NAME, on a drive of any kind.

// Whether programs are meant to find something under the bundle's name.
Result<bool> has_name(disk::FileSystem& disk, const std::string& path);
// Whether they do find it.
Result<bool> is_in_reach(disk::FileSystem& disk, const std::string& path);
// The path by which they do.
std::string name_for_programs(disk::FileSystem& disk, const std::string& path);

}  // namespace kestrel::records
