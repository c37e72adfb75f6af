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
// Just before the switch, if that copy is of a write-ahead log: swaps the log for a stopper, where the disk allows. A
// connection that opened it beside the new file would keep it, even after an error.
void keep_from_log(const Context& context, const bundle::SignedHead& successor);
// Durably undoes that, if the old file has the name after all.
Status admit_to_log(const Context& context, const bundle::SignedHead& successor);
// Before a file takes a name that is free: sets aside the log that a removed file has left there.
Status clear_orphaned_log(const Context& context, const bundle::SignedHead& successor);
// Gives the replaced file, which is about to be named `to`, that copy and its companions. `barred` says that no program
// can have opened the new file yet. If one can, a log is taken for the old file's only if it is just like the copy.
Status hand_over_logs(const Context& context, const bundle::SignedHead& successor, const std::string& to, bool barred);

// Leaves them if `to` has another log already.
Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to);

}  // namespace kestrel::store
