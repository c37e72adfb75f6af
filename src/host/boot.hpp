// What outlasts this process, up to the machine's next start.
#pragma once

#include <string>

namespace kestrel::host {

// Differs for each start of the machine. Empty if the system does not say.
std::string boot_id();

}  // namespace kestrel::host
