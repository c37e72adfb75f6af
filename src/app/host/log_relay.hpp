// Passes other programs' output on to this process's log, so that its reader can neither hold them up nor end them.
#pragma once

#include <list>

#include "app/host/child.hpp"

namespace kestrel::host {

// Each relay is a process, since those programs may outlive this one. It ends once they all have.
class LogRelays {
 public:
  ~LogRelays();

  // Starts one, and returns its input. None if that fails, or if the log is no pipe or socket and so has no reader.
  Fd open();
  // After a program has ended: waits a moment for its last lines to reach the log.
  void settle();

 private:
  std::list<Child> relays_;
};

// A relay is this program, started with this argument alone.
constexpr std::string_view kRelayLogArgument = "--relay-log";
[[noreturn]] void relay_log();

}  // namespace kestrel::host
