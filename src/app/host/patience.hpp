// Calls that may block for good, as those on a network share do when its server has gone.
#pragma once

#include <future>
#include <optional>

#include "app/host/threads.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

// The task's result, or nothing if it takes longer or no thread can be had. The task may be left behind, so it must
// own all that it uses.
template <class Task>
std::optional<std::invoke_result_t<Task>> within(Duration patience, Task task) {
  std::packaged_task<std::invoke_result_t<Task>()> packaged(std::move(task));
  auto result = packaged.get_future();
  if (!try_detach(std::move(packaged)) || result.wait_for(patience) != std::future_status::ready) return std::nullopt;
  return result.get();
}

}  // namespace kestrel::host
