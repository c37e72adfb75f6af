// How a caller lends threads to a long job, and hears how far it is.
#pragma once

#include <functional>

#include "core/base/result.hpp"

namespace kestrel::bundle {

// Calls `task` once for each number below `count`, on any threads, and returns when all calls have. An empty
// ParallelFor means the calling thread.
using ParallelFor = std::function<void(std::size_t count, const std::function<void(std::size_t)>& task)>;
// Runs the tasks and returns the first error, by their order.
Status for_each(const ParallelFor& parallel, std::size_t count, const std::function<Status(std::size_t)>& task);

// Told now and then, on the calling thread, how many of all the bytes are done. May be empty.
using OnProgress = std::function<void(std::uint64_t done_bytes, std::uint64_t total_bytes)>;

}  // namespace kestrel::bundle
