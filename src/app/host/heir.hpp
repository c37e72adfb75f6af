// A lease belongs to the open file, so a child process can keep it up when this one is killed.
#pragma once

#include "core/disk/file_system.hpp"

namespace kestrel::host {

// Starts a child that keeps only these descriptors, and fences at the successors. If this process dies, the child puts
// the link back if a program `waits` at one of the descriptors within kOpenGrace. `waits` may only make system calls.
// The result must be destroyed on the same thread, and is null if there is no process to spare.
std::unique_ptr<disk::Heir> appoint_heir(const std::vector<int>& fds, const std::function<bool(int)>& waits,
                                         const disk::Heir::Will& will);

}  // namespace kestrel::host
