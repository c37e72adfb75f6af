// Where a path leads, as far as can be told while its drive or share does not answer.
#pragma once

#include "store/drive.hpp"

namespace kestrel::host {

// Follows the links that can be read, and takes the rest of the path as it is written. The mount point comes from the
// system's table.
store::DriveRecord locate_hung_folder(const std::string& given);

}  // namespace kestrel::host
