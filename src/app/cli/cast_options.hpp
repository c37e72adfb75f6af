// The options of `run` that steer casts. See docs/guide/networks.md.
#pragma once

#include "app/cli/command.hpp"
#include "app/host/daemon.hpp"

namespace kestrel::cli {

class CastOptions {
 public:
  explicit CastOptions(host::DaemonConfig& config) : config_(config) {}

  void describe(Options& options);
  // Call once all options are set. Refuses those that do not go together.
  Status apply();

 private:
  host::DaemonConfig& config_;
  bool no_multicast_ = false;
};

}  // namespace kestrel::cli
