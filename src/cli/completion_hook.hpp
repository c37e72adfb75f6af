// Runs the --on-complete command once for each installed version, one at a time and off the peer's loop.
#pragma once

#include <map>
#include <mutex>

#include "cli/screen.hpp"
#include "host/posix_file_system.hpp"
#include "host/worker.hpp"
#include "node/events.hpp"

namespace kestrel::cli {

// A version counts as done once its command has ended, however it ended: a command that reboots the machine must not
// run again. One that was cut short by a crash or a power cut does run again. A version that is replaced while it
// waits for its turn is skipped, since its path now holds other files. The destructor waits for all.
class CompletionHook {
 public:
  CompletionHook(std::string command, const std::string& state, Screen& screen);

  void on_complete(const node::CompleteEvent& event);

 private:
  bool replaced(const bundle::SignedHead& head);
  Status run_once(const node::CompleteEvent& event);

  std::string command_, records_;
  Screen& screen_;
  host::PosixFileSystem disk_;
  std::mutex mutex_;
  std::map<std::string, bundle::VersionId> newest_;  // by name
  host::Worker worker_;
};

}  // namespace kestrel::cli
