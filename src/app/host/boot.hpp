// What outlasts this process, up to the machine's next start.
#pragma once

#include <cstdint>
#include <string>

namespace kestrel::host {

// Differs for each start of the machine. Empty if the system does not say.
std::string boot_id();
// The date of that start in Unix time, by the clock that dates local files: as it read then or as it reads now,
// whichever is earlier. 0 if the system does not say.
std::int64_t boot_date_s();

}  // namespace kestrel::host
