// Gives the entries of a staged tree their modes, groups and access lists, by the rule of permit.hpp. Files are
// read-only.
#pragma once

#include <set>

#include "core/disk/permit.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// Whether a file beneath `out` is executable just if it should be, or seems so only because the file system shows
// every file as executable.
bool mode_passes(disk::FileSystem& disk, const std::string& out, const bundle::Entry& entry, const disk::Stat& stat);

// Whether it does that is seen from the peer's lock, so this undoes a chmod of the lock if it can. `tried_ns` is what
// the last call returned.
std::int64_t try_modes(disk::FileSystem& disk, const std::string& out, std::int64_t tried_ns);

// Whether the file system of that output folder has no modes to keep others out. A tree may have been moved there.
bool lets_others_in(disk::FileSystem& disk, const std::string& out);
// Whether it shows the same modes whatever is set, so that nobody has closed anything there.
bool shows_modes_of_mount(disk::FileSystem& disk, const std::string& out);
Status has_no_modes(const bundle::SignedHead& head, const std::string& path);

// Keeps other users away from staged trees, which lie behind no door.
void close_workshop(const Context& context);

// Whether the disk failed, rather than refused.
bool is_fault(const Status& status);
// That of the bundle's door, or the peer's own until there is one.
Result<std::uint32_t> group_of_private(const Context& context, const std::string& bundle_name);
// A free name in the output folder, under which an entry is made before it gets its own.
std::string clear_birthplace(const Context& context, const std::string& bundle_name);

class Modes {
 public:
  Modes(const Context& context, const bundle::SignedHead& head, const bundle::Tree& tree);

  struct Wanted {
    disk::Permit permit;
    bool needs_group;  // or else it may have the one that it gets
  };
  // Asking for the top looks at the output folder again.
  Result<Wanted> wanted(std::uint32_t entry);
  // `stat` is of `path`. Where the file system has turned out to have no modes, only a program's must be right.
  [[nodiscard]] bool satisfied(const Wanted& wanted, const disk::Stat& stat, const std::string& path) const;

  // The new entry at `path` is never more open than it should be, even for a moment. Both fail for a private bundle
  // where the file system has no modes, and for a program that it will not make executable.
  Status make_folder(std::uint32_t entry, const std::string& path);
  Result<std::unique_ptr<disk::File>> make_file(std::uint32_t entry, const std::string& folder,
                                                const std::string& relative);
  // `file` is null for a folder.
  Status apply(Wanted access, const std::string& path, disk::File* file);

 private:
  [[nodiscard]] bool inherits_group(const Wanted& wanted) const;
  [[nodiscard]] bool closed(const Wanted& wanted) const;
  // Where to make what is to lie at `path`, so that it inherits what the output folder passes on today. The workshop
  // may be older than that, and a folder stops passing a group on when one who is no member sets its mode or list.
  Result<std::string> birthplace(const Wanted& wanted, const std::string& path);
  // Applies `access` to the new entry at `born`, and gives it the name `path`. Removes it if that fails.
  Status finish(const Wanted& access, const std::string& born, const std::string& path, disk::File* file);
  // If the peer cannot give it its group, that group's bits must not serve another.
  [[nodiscard]] Wanted without_refused_group(Wanted wanted) const;
  Status refuse_group(std::uint32_t group, const std::string& path);

  const Context& context_;
  disk::FileSystem& disk_;
  const bundle::SignedHead& head_;
  const bundle::Tree& tree_;
  disk::Heritage heritage_;
  std::optional<disk::Permit> given_;
  bool is_group_imposed_ = false;  // some file systems choose it themselves
  std::set<std::uint32_t> refused_groups_;
  bool modes_work_ = true;
};

}  // namespace kestrel::store
