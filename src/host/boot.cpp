#include "host/boot.hpp"

#include <unistd.h>

#include "host/system.hpp"

namespace kestrel::host {

std::string boot_id() { return read_input("/proc/sys/kernel/random/boot_id", 64).value_or(""); }

void sync_everything() { ::sync(); }

}  // namespace kestrel::host
