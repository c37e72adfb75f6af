// Looks for withdrawn files under the names that the store does not work on, as when --only leaves them out.
#pragma once

#include "store/shared/context.hpp"

namespace kestrel::store {

class Lookout {
 public:
  struct Finding {
    bundle::SignedHead head;
    bool any = false;
  };

  // From any thread. These take the place of all earlier ones. They are the standing heads that have a floor.
  void watch(std::span<const bundle::SignedHead> heads);
  [[nodiscard]] bool is_idle() const;
  // Looks once under each name. It may hang with the output folder.
  std::vector<Finding> look(disk::FileSystem& disk, const Config& config) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, bundle::SignedHead> heads_;
};

}  // namespace kestrel::store
