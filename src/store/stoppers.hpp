// A stopper has the name of one of a database's companions, and is a link that leads nowhere, or else a folder. SQLite
// can then begin no log there, and gives its program an error. The gate places them where a program has one file open,
// by a path that has come to mean another. They are on the disk, so they outlast the peer.
#pragma once

#include "disk/file_system.hpp"

namespace kestrel::store {

// A folder that was left half made or half removed counts too.
bool is_stopper(disk::FileSystem& disk, const std::string& path);
// Whether this is a stopper that keeps a file which the store has written.
bool displaces_signed_file(disk::FileSystem& disk, const std::string& path);
// The path of its database.
std::string stopped_by(const std::string& stopper);

// For both, no program may be writing the database. The first leaves out a name that is taken, and needs links.
void place_stoppers(disk::FileSystem& disk, const std::string& database);
// A file that is in the way is kept inside its stopper, and put back when that is removed.
Status force_stoppers(disk::FileSystem& disk, const std::string& database);
// Only for one log, and only if its name is free. It touches no file, so a program may be writing. That of a journal
// stops readers too.
Status add_stopper(disk::FileSystem& disk, const std::string& database, std::string_view suffix = "-wal");
// The same, but a signed file that no program writes gives way, as for force_stoppers.
Status add_stopper_over_signed(disk::FileSystem& disk, const std::string& database, std::string_view suffix);
// As add_stopper for both logs, beside a file that may be empty. Returns false if a file has the journal's name.
bool add_lasting_stoppers(disk::FileSystem& disk, const std::string& database);
// For a bundle of one file: a stopper takes the place of its log, which gets the name `kept`. The first does that in
// one step, which needs links and an exchange. For the second, the database must be out of its place.
Status swap_for_stopper(disk::FileSystem& disk, const std::string& log, const std::string& kept);
Status move_for_stopper(disk::FileSystem& disk, const std::string& log, const std::string& kept);
// Whether a name in the workshop is such a `kept`.
bool is_kept_log(std::string_view name);
Status remove_stopper(disk::FileSystem& disk, const std::string& path);
// Durably.
Status remove_stoppers(disk::FileSystem& disk, const std::string& database);

// Whether the stoppers of `database` are all that keeps a reader of `old`, which had that path, from the wrong log.
bool stops_reader(disk::FileSystem& disk, const std::string& database, const std::string& old);
// For a database at or beneath OUT/NAME, which is `top`. Removes its stoppers, unless a program can still write a file
// that had its path or seek that file's log, or its own log has been swapped for one and is still kept. Returns whether
// it is now free of them.
Result<bool> lift_stoppers(disk::FileSystem& disk, const std::string& top, const std::string& database);

}  // namespace kestrel::store
