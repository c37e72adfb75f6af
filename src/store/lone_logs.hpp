// A bundle of one file has its SQLite logs beside it in the output folder, where a name may also be another bundle's.
// They cannot move in the same step as the file.
#pragma once

#include "store/context.hpp"

namespace kestrel::store {

// The log with content beside this file, unless that is another bundle or a text.
Result<std::optional<std::string>> own_log(disk::FileSystem& disk, const std::string& path);

// Before the switch to `successor`: keeps a copy of the installed file's log, with that file's date. After a crash, a
// program that opened the new file might use the log itself up.
Status save_log(const Context& context, const bundle::SignedHead& successor);

// Below, `staged` is the staged name of the successor, by which the copy and the kept log go, and `path` is OUT/NAME.

// Just before the switch, if there is such a copy: swaps the log for a stopper, where the disk allows. A connection
// that opened it beside the new file would keep it, even after an error. Fails if the peer may not move the log.
Status keep_from_log(disk::FileSystem& disk, const std::string& staged, const std::string& path);
// Where that has failed: does the same in several steps, while no file has the name.
void keep_from_log_meanwhile(disk::FileSystem& disk, const std::string& staged, const std::string& path);
// Durably undoes either, unless somebody has removed the stopper. The old file must have the name, or be about to.
Status put_log_back(disk::FileSystem& disk, const std::string& staged, const std::string& path);
// Durably puts it back, or else sets it aside, if the switch has not been made.
Status admit_to_log(const Context& context, const bundle::SignedHead& successor, const std::string& staged);
// The records may be lost, or about another folder. So this does that if the dates show no switch, and drops the copy.
Status admit_by_date(const Context& context, const bundle::SignedHead& successor, const std::string& staged);
// The staged names of a bundle that have a kept log.
Result<std::vector<std::string>> list_kept_logs(const Context& context, const std::string& bundle_name);

// Before a file takes a name that is free: sets aside the log that a removed file has left there.
Status clear_orphaned_log(const Context& context, const bundle::SignedHead& successor);
// Takes the installed file away, with nothing in its place. Its log is first swapped for a stopper, and kept with `to`
// for a staged name. Where that fails the log leaves last, since the file would open without it. A copy must then go
// ahead, since a program that made the file anew would delete the log. With no room for one, a second name does.
Status move_with_log(disk::FileSystem& disk, const std::string& path, const std::string& to);
// Gives such a kept log and its index to their file, if that has left and is named `replaced`.
Status join_kept_log(disk::FileSystem& disk, const std::string& replaced);
// Gives the replaced file, which is about to be named `to`, that copy and its companions. `barred` says that no program
// can have opened the new file yet. If one can, a log is taken for the old file's only if it is just like the copy.
Status hand_over_logs(const Context& context, const bundle::SignedHead& successor, const std::string& staged,
                      const std::string& to, bool barred);

// For the heir, whose lease bars the new file at `path`: removes the empty log and the index that a reader of the old
// file has left there, unless a program may be writing the new one.
void drop_readers_log(disk::FileSystem& disk, const std::string& path, const disk::Stat& old_index);

// Leaves them if `to` has another log already.
Status move_companions(disk::FileSystem& disk, const std::string& from, const std::string& to);

}  // namespace kestrel::store
