// A second process that shares some leases, so that the programs which wait at them go on waiting if this one is
// killed.
#pragma once

#include <functional>

#include "disk/file_system.hpp"

namespace kestrel::host {

// As disk::File::appoint_heir. `will` runs in a copy of this process that has no other thread or descriptor.
std::unique_ptr<disk::Heir> appoint_heir(const std::vector<int>& leases, const std::function<void()>& will);

}  // namespace kestrel::host
