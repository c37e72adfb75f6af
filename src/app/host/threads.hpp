// Threads that nobody waits for.
#pragma once

#include <system_error>
#include <thread>

namespace kestrel::host {

// False if the system has no thread to spare, as when the user is at its limit of processes.
template <class Task>
[[nodiscard]] bool try_detach(Task task) {
  try {
    std::thread(std::move(task)).detach();
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace kestrel::host
