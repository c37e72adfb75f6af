// Calls that may block for good, as those on a network share do when its server has gone.
#pragma once

#include <future>
#include <optional>
#include <thread>

#include "core/base/time.hpp"

namespace kestrel::host {

// The task's result, or nothing if it takes longer. Its thread is then left behind, so it must own all that it uses.
template <class Task>
std::optional<std::invoke_result_t<Task>> within(Duration patience, Task task) {
  std::packaged_task<std::invoke_result_t<Task>()> packaged(std::move(task));
  auto result = packaged.get_future();
  std::thread(std::move(packaged)).detach();
  if (result.wait_for(patience) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace kestrel::host
