// Spreading a job over the processor's cores.
#pragma once

#include <functional>

namespace kestrel::host {

// That this process may run on.
std::size_t core_count();

// Calls `task` once for each number below `count`, on several threads, and returns when all calls have.
void parallel_for(std::size_t count, const std::function<void(std::size_t)>& task);

// The same for work that no disk holds back, on every core up to 32. Making a patch takes about 40 MB for each.
void parallel_for_on_all_cores(std::size_t count, const std::function<void(std::size_t)>& task);

}  // namespace kestrel::host
