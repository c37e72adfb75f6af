// The records of the --on-complete command, on a disk that can tell when a file was born.
#pragma once

#include "app/hooks/records.hpp"
#include "app/host/system.hpp"

namespace kestrel::cli {

class HookRecords final : public hooks::Records {
 public:
  using Records::Records;

  void upgrade() { Records::upgrade(host::birth_ns); }
};

}  // namespace kestrel::cli
