// The number that formatting gave a FAT, exFAT or NTFS drive.
#pragma once

#include <cstdint>
#include <string>

namespace kestrel::host {

// Of the drive that has this resolved path. 0 if neither udev tells, nor this user may read the device.
std::uint64_t volume_serial(const std::string& path);

}  // namespace kestrel::host
