// Tells whether mounts have come or gone over a tree while another program was reading it.
#pragma once

#include <set>
#include <string>
#include <tuple>

#include "app/host/fd.hpp"
#include "app/host/mounts.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

class MountWatch {
 public:
  // `tree` is a resolved path.
  explicit MountWatch(std::string tree);

  // Waits a moment for a change. The kernel says only that there has been one, so call this without a break.
  void await_change();
  // Takes in the last ones, without waiting.
  void finish();

  // The points, above the tree or in it, at which a mount was seen to come or go.
  [[nodiscard]] const std::set<std::string>& changed() const { return changed_; }
  // Whether some mount, here or elsewhere, may have come and gone before it could be seen.
  [[nodiscard]] bool has_missed_any() const { return has_missed_any_; }

 private:
  using Layers = std::set<std::tuple<std::string, std::string, std::string>>;  // point, device and root

  [[nodiscard]] bool has_news(Duration patience) const;
  [[nodiscard]] Layers layers_in(std::vector<Mount> mounts) const;
  // Returns whether it differs from the last.
  bool read_table();
  void look(Duration patience);

  std::string tree_;
  Fd news_;
  std::vector<Mount> table_;
  Time looked_at_;
  std::set<std::string> changed_;
  bool has_missed_any_ = false;
};

}  // namespace kestrel::host
