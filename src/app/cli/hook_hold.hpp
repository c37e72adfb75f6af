// The hold on a bundle's name, with this machine's clock and processes.
#pragma once

#include "app/hooks/hold.hpp"
#include "app/hooks/records.hpp"
#include "app/host/boot.hpp"
#include "app/host/child.hpp"
#include "app/host/clock.hpp"

namespace kestrel::cli {

inline bool still_runs(const hooks::Attempts& attempts) {
  return attempts.boot == host::boot_id() && host::start_of_process(attempts.child.id) == attempts.child.start;
}

class HookHold final : public hooks::Hold {
 public:
  HookHold() : Hold([] { return host::now(); }) {}

  void take_over(const hooks::Records& records) {
    for (const auto& [name, attempts] : records.all_attempts()) {
      if (still_runs(attempts)) Hold::take_over(name, host::time_of_ticks(attempts.child.start));
    }
  }
};

}  // namespace kestrel::cli
