// A call to files that may stop answering, and its result.
#pragma once

#include "bundle/reuse.hpp"

namespace kestrel::store {

// Nothing if `top` has stopped answering. The task is then left behind, so it must own all that it uses but the disk
// that it is given. Without a guard, it runs here on `disk`.
template <class Task, class Answer = std::invoke_result_t<Task, disk::FileSystem&>>
std::optional<Answer> guarded(const bundle::Guard& guard, disk::FileSystem& disk, const std::string& top,
                              const Task& task) {
  if (!guard) return task(disk);
  const auto answer = std::make_shared<std::optional<Answer>>();
  if (!guard(top, [task, answer](disk::FileSystem& own) { *answer = task(own); })) return std::nullopt;
  return std::move(*answer);
}

}  // namespace kestrel::store
