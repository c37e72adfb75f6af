// A bundle of one file that has the name OUT/NAME itself has its SQLite logs in the output folder. They must follow it
// to its home, and never be read with another file.
#pragma once

#include "store/homes/homes.hpp"

namespace kestrel::store {

// Whether the file in this home has been OUT/NAME, and its logs may not have followed it yet.
bool awaits_logs(disk::FileSystem& disk, const Home& home);
// Comes before anything leaves `path`. If that is a file, this durably keeps a copy of each log until they have
// followed, since SQLite deletes a log that it finds without its file.
Status copy_logs(const Context& context, const std::string& path, const Home& home);
// Brings a log that was copied and did not arrive, unless the file has been written since. The copies then go.
Status settle_log_copies(const Context& context, const std::string& path, const Home& home);
// Durably. No program may have the file open, and no other file may have the name `path`, which is OUT/NAME.
Status send_logs_after(disk::FileSystem& disk, const std::string& path, const Home& home);
// Undoes that, before the file goes back.
Status call_logs_back(disk::FileSystem& disk, const std::string& path, const Home& home);
// Once the name `path` is free: gives a home to the logs that are left there.
Status clear_logs(const Context& context, const std::string& path);

}  // namespace kestrel::store
