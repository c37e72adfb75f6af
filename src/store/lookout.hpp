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

  // From any thread. It keeps the head with the highest floor.
  void watch(const bundle::SignedHead& head);
  void forget(const std::string& name);
  [[nodiscard]] bool is_idle() const;
  // Looks once under each name. It may hang with the output folder.
  std::vector<Finding> look(disk::FileSystem& disk, const Config& config) const;

 private:
  mutable std::mutex mutex_;
  std::map<std::string, bundle::SignedHead> heads_;
};

}  // namespace kestrel::store
