// What outlasts this process, up to the machine's next start.
#pragma once

#include <string>

namespace kestrel::host {

// Differs for each start of the machine. Empty if the system does not say.
std::string boot_id();
// Makes durable all that any program has written so far, on every file system. It may take long.
void sync_everything();

}  // namespace kestrel::host
