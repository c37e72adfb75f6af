// SQLite opens a database's log by path, when it first needs one. So a program that opened the database before a switch
// can begin its log beside the new file, where its rows make no sense.
#pragma once

#include "store/context.hpp"

namespace kestrel::store {

// Whether it begins as an SQLite database does, or is named and sized like an encrypted one.
bool is_database(disk::FileSystem& disk, const std::string& path);
// Nothing else shows of an encrypted database that may have any name.
bool has_whole_pages(disk::FileSystem& disk, const std::string& path);

// The log beside `successor`, unless the dates show that it cannot be that of the file that this replaced. It cannot if
// a program has written the successor itself, or if that is dated no later than `after_ns`.
Result<std::optional<std::string>> find_stray_log(disk::FileSystem& disk, const std::string& successor,
                                                  std::int64_t after_ns);

// Durably fills a new folder with a copy of a database, under `name`, and a copy of a log as its own.
Status copy_with_log(disk::FileSystem& disk, const std::string& database, const std::string& name,
                     const std::string& log, const std::string& folder);

}  // namespace kestrel::store
