// A bundle of one file has its SQLite logs beside it in the output folder, where a name may also be another bundle's.
// They cannot move in the same step as the file.
#pragma once

#include "store/context.hpp"

namespace kestrel::store {

// The log with content beside this file, unless that is another bundle or a text.
Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path);

// Before the switch to `successor`: keeps a copy of the installed file's log. After a crash, a program that opened the
// new file might use the log itself up.
Status save_log(const Context& context, const bundle::SignedHead& successor);
// Gives the replaced file, which is about to be named `to`, that copy and its companions. `barred` says that no program
// can have opened the new file yet. If one can, only a log that nobody is using is taken for the old file's.
Status hand_over_logs(const Context& context, const bundle::SignedHead& successor, const std::string& to, bool barred);

// Leaves them if `to` has another log already.
Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to);

}  // namespace kestrel::store
