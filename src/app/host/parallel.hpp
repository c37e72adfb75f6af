// Spreading a job over the processor's cores.
#pragma once

#include <functional>

namespace kestrel::host {

// That this process may run on.
std::size_t core_count();

// Calls `task` once for each number below `count`, on several threads, and returns when all calls have.
void parallel_for(std::size_t count, const std::function<void(std::size_t)>& task);

}  // namespace kestrel::host
