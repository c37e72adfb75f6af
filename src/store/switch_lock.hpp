// What keeps a change of OUT/NAME and a run of that bundle's --on-complete command apart. Called on any thread.
#pragma once

#include "bundle/head.hpp"

namespace kestrel::store {

class SwitchLock {
 public:
  virtual ~SwitchLock() = default;
  // False while the command runs. Otherwise it cannot start until `unlock`.
  [[nodiscard]] virtual bool try_lock(const std::string& name) = 0;
  // `installed` is whether OUT/NAME now has the files of that version.
  virtual void unlock(const bundle::SignedHead& head, bool installed) = 0;
  // Only a forecast of `try_lock`.
  [[nodiscard]] virtual bool is_free(const std::string& name) const = 0;
};

}  // namespace kestrel::store
