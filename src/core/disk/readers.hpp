// Whom one file or folder lets read, apart from its owner, by the rules of POSIX access lists.
#pragma once

#include <map>
#include <span>

#include "core/disk/permit.hpp"

namespace kestrel::disk {

// The default lets nobody in.
struct Readers {
  std::uint32_t own_group = 0;
  std::map<std::uint32_t, bool> users, groups;  // whether each may read. `groups` has the entry's own too
  bool others = false;
  auto operator<=>(const Readers&) const = default;

  static Readers of(const Permit& permit, bool is_folder);
  // Lets in nobody whom one of `all` keeps out, and as many of the rest as one access list can name. It has the first's
  // own group, unless that is kept out and another's own group is not.
  static Readers common_to(std::span<const Readers> all);

  // A user with no ID is one whom no rule names.
  [[nodiscard]] bool lets_in(std::optional<std::uint32_t> user, std::span<const std::uint32_t> member_of) const;
  // Whether it keeps out somebody whom both of these let in.
  [[nodiscard]] bool shuts_out_any_of(const Readers& one, const Readers& other) const;
  // For a folder of this group.
  [[nodiscard]] Permit permit(std::uint32_t group) const;
};

}  // namespace kestrel::disk
