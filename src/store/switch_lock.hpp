// What keeps a change of OUT/NAME and a run of that bundle's --on-complete command apart. Called on any thread.
#pragma once

#include "bundle/head.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::store {

class SwitchLock {
 public:
  virtual ~SwitchLock() = default;
  // False while the command runs or awaits its turn, but not for ever. Otherwise it cannot start until `unlock`.
  [[nodiscard]] virtual bool try_lock(const std::string& name) = 0;
  // `installed` is whether OUT/NAME now has the files of that version.
  virtual void unlock(const bundle::SignedHead& head, bool installed) = 0;
  // Only a forecast of `try_lock`.
  [[nodiscard]] virtual bool is_free(const std::string& name) const = 0;
  // As long as that, and for all the time that a command runs on the installed version.
  [[nodiscard]] virtual bool is_read(const std::string& name) const = 0;
  // The store has given one of the bundle's files another name, between these two looks at it.
  virtual void note_link(const std::string& name, const disk::Stat& before, const disk::Stat& after) = 0;
};

}  // namespace kestrel::store
