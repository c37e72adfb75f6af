// What keeps a change of OUT/NAME and a run of that bundle's --on-complete command apart. Called on any thread.
#pragma once

#include "bundle/head.hpp"
#include "core/disk/file_system.hpp"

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
  // The store has given one of the bundle's files another name, between these two looks at it.
  virtual void note_link(const std::string& name, const disk::Stat& before, const disk::Stat& after) = 0;
};

}  // namespace kestrel::store
