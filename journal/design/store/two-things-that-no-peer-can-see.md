# Two things that no peer can see

Each is a limit in the guarantees, and a strict expected failure shows it. This proves that no peer can do better, and says what would have to be given up to end it.

## An old SQLite that is held up in `open`

A program P opens `OUT/NAME/db`. The kernel follows the link, and P's thread then gets no processor for as long as one likes. It goes on after the switch, gets the old file, and later
seeks its log by the path `OUT/NAME/db-wal`, in the new tree. Suppose that the peer keeps these three promises:

1. The installed tree is exactly what was signed, so `db` is a file and nothing stands at `db-wal`.
2. Programs may write the new database, so its log can be made.
3. A program that has resolved the path keeps its version: it can open `OUT/_versions/NAME/HOME/NAME/db` after the switch.

Until P reaches the file it has no handle, lock or lease, and Linux shows an unprivileged process nothing of another user's calls. So the peer's every observation is that of a run without
P, in which it must switch at some time. Let it then be stopped. Past the link, P's call is the very call of promise 3, on the same folder with the same flags, so it succeeds. By 1 and 2, so does
the making of its log beside the new file. No program that keeps all three can prevent that, and a longer wait only moves the limit.

| Give up | What it would take | Why not |
|---|---|---|
| 1 | Install each database as a link to a file with a name of its own, which SQLite follows since 3.10 | Copies, backups and containers would get a link for a file |
| 2 | Folders in place of the logs | No database in WAL mode could even be read |
| 3 | Copy each old database, unlink it, put a folder in its place, and wait until inotify says that the inode has gone | It takes the files from every reader of the old version, with any SQLite, and copies each database in each update |

None of these was built. Each harms all users at each update, to help one with an old SQLite after a stall of 50 ms within one call.

## An edit that is put back, on exFAT through FUSE

The driver gives each spelling of a name an inode of its own. If only the file's name is spelt otherwise, the write still passes through a folder that is watched. **That case is fixed:** the
folder of a lone file is now watched too, and names are compared without their letter case.

If a folder on the way is spelt otherwise, the write touches only inodes that did not exist when the watch began. A look-up raises no event, and a name of n letters has 2^n spellings to watch. exFAT keeps no
time of change, and a program may set all the times that it does keep. So afterwards the drive's file and the peer's events are those of a run with no edit. A peer that rejects the one must reject the other, and no command would ever count.

That holds for a peer with no privileges, as the service is. Root could mark the whole file system with fanotify. That was not built, since it would leave the service as it is. Tracing the command's own
calls needs no privilege, but breaks `sudo` in it, and misses a write that it asks another program to make.

Three more ways were weighed when these became limits. None was built.

| Way | Why it does not end it |
|---|---|
| Give the command a read-only mount, or a Landlock rule | Without privileges each breaks `sudo` in the command, and neither binds a program that the command asks to write |
| Give the command a copy on another disk | A laptop uses a card because its own disk cannot hold the bundle, and `KESTREL_PATH` must outlast the run |
| Count no run on such a drive | No laptop with a card and a command would ever get a go, although the files are sound in the very case that it guards against |
