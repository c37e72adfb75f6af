#include "host/boot.hpp"

#include "host/system.hpp"

namespace kestrel::host {

std::string boot_id() { return read_input("/proc/sys/kernel/random/boot_id", 64).value_or(""); }

}  // namespace kestrel::host
