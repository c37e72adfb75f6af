// The names of the trees that installs have replaced. See docs/formats/state.md.
#pragma once

#include "store/context.hpp"

namespace kestrel::store {

struct Replaced {
  std::string top;
  std::uint64_t serial = 0;  // higher for each that a bundle replaces
  bool damaged = false;      // a repair replaced it, so it holds the version that replaced it

  [[nodiscard]] bool replaced_by(const std::string& out, const bundle::SignedHead& head) const;
};

// Oldest first.
Result<std::vector<Replaced>> list_replaced(const Context& context, const std::string& bundle_name);
// A new name, or the one under which companions are waiting for their file.
Result<std::string> next_replaced_path(const Context& context, const bundle::SignedHead& successor, bool damaged);
// Durably sees to it that this name is not given out again while companions lie there.
Status close_to_files(disk::FileSystem& disk, const std::string& top);

}  // namespace kestrel::store
