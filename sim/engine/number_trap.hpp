// Makes a value that is not a number fail a test where it arises.
#pragma once

#include <cfenv>

namespace kestrel::sim {

// While one lives, 0 / 0, infinity less infinity, or a cast of such a value to an integer stops this thread with
// SIGFPE. Clang may work out a branch that is not taken, so only GCC's builds have the trap.
class NumberTrap {
 public:
#if defined(__x86_64__) && !defined(__clang__)
  static constexpr int kTrapped = FE_INVALID;
#else
  static constexpr int kTrapped = 0;
#endif

  NumberTrap() { feenableexcept(kTrapped); }
  NumberTrap(const NumberTrap&) = delete;
  NumberTrap& operator=(const NumberTrap&) = delete;
  ~NumberTrap() { fedisableexcept(kTrapped); }
};

}  // namespace kestrel::sim
