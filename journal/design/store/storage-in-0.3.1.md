# Storage (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

How a peer saves and checks a bundle. Installed files describes updates and repairs, and
[Disks](disks-in-0.3.1.md) describes room, drives and bad sectors. The files are listed in [formats/state.md](state-folder-in-0.3.1.md).
Code: `src/store`, on the interface and durability contract of `src/core/disk/file_system.hpp`.

## Saving

A decoded segment goes straight into the staged files under `OUT/.kestrel`, so each byte is written once. Packets of a
segment that stays unfinished for a few seconds go to a log, with their coefficients.

A commit comes 0.6 s after the first unsaved change, or at 64 MiB of them in one bundle, which bounds the unwritten cache. On a slow
disk it waits five times as long as the last one took, and at most 3 s. It syncs the files and the log, then the ledger, and only then reports progress. Up to 32 files are synced one by one, and more by
one sync of the file system. At most 32 are open at a time. A failed sync of the file system does not say whose write was
lost, so every bundle takes it for its own.

That one sync is used only where it is known to reach the disk and to report failures: on ext4, XFS, Btrfs, F2FS, tmpfs
and the kernel's FAT and exFAT, from Linux 5.8. Elsewhere, as on FUSE (ntfs-3g, exfat-fuse), overlays and network shares,
every file and folder is synced by itself, which is slower for many small files.

A restarted peer believes its ledger, so it fetches and serves at once, and reads its segments again in the background.
That is safe because every read for another peer is hashed before it is served.

## When a copy is complete

`complete` needs every segment to have been read from its files, and those files to be untouched since. A second pass
over 12 GB would take minutes on a slow disk, so the peer reads each segment back during the download.

It does so after the segment's commit, [from the medium](disks-in-0.3.1.md#reading-back), and hashes it. A slow disk must
therefore carry twice the link's rate: 35 MB/s is enough for 140 Mbit/s.

The peer knows in four ways that the files are untouched since:

1. It remembers each file's inode, size and times. Any difference makes the file's segments suspect, and they are hashed
   again.
2. After each write it dates the file to one fixed time, about when the download began. Another program's
   write moves that date, even within one tick of the clock.
3. It writes a file of several segments under a lease, so no other write can hide among its own. Another program that
   opens the file meanwhile waits for that one write, or for the kernel's `lease-break-time` if the peer is suspended
   just then. Either way the lease then proves nothing.
4. Just before the tree is placed, and again once it is shown, it compares every name, kind, link, mode and file once more.

Without such a proof it hashes the file again at the end: when another program had it open, or the file system has no
leases, keeps only whole seconds (FAT32, ext3, most network shares) or does not date writes through a memory mapping
(tmpfs). A file that the peer has not dated is hashed only once a tick has passed since its last change, and its pages
are first sent to the disk, because a mapped write dates a file only if the page was clean.

Linux dates a file when a write begins, so a read can overtake a long one. A file whose date the peer has seen move
therefore does not count until its writer has gone, and is read again then.

On tmpfs, also beneath an overlay, a write through a mapping moves no time at all. So there a file that has a writer does not count, and one that a writer has
closed is hashed again. Inotify tells of the closing. A file that gets no watch is read at every look.

A new name for a file moves its time of change, and so does the loss of one. The peer looks at the file just before and
after each link and unlink of its own, so those cost no reading. An update therefore reads the bundle once.

## After a restart

A start reads every byte again, and until then the machine does not count for a go. A peer that is told to stop in mid-check, as at a shutdown, leaves a
*bookmark*, so that a laptop which is only ever on for a few minutes still gets through. A segment that had been read back is then not read
again, if each of its files still has the same inode, size and times. The next start removes the bookmark before it
writes anything, so after a kill or a power cut there is none.

A bookmark counts for a day, and only while the drive has stayed mounted, so not after a restart of the machine. A power cut
can keep a write and lose its times, and an idle disk can decay. There is one exception. Once two runs in a row have been too
short for the check, its readings are kept whatever their age, since it would otherwise never end.

If `verify` or `export` finds a flaw, the copy is incomplete until it has been checked again, and the bookmark is void.

There is no bookmark where times need not show a write: on FAT, exFAT, NTFS, FUSE, SMB and tmpfs, or with whole seconds.

## Installing

What is in `OUT/.kestrel` has never been shown to a program, and may be written. What is in `OUT/_versions` is never
written or moved. Each tree there has a *home*, whose name is never used again, and all homes of a bundle lie behind its
*door*, `OUT/_versions/NAME`.

| Step | What happens | After a crash |
|---|---|---|
| Wait | The peer takes a lease on each database of the bundle's trees. If one is refused, the version is `in_use` | |
| Foretell | The ledger names the new home | The tree is still staged |
| Place | The tree is renamed into that home, and synced | It is checked, and then shown |
| Show | Under the same leases, a link in another new home is exchanged with `OUT/NAME`. If a lease breaks within 50 ms, they are exchanged back. Then `OUT` is synced | The link tells which version is installed |

Whatever comes out of that exchange is thus already in a home. If it is the peer's old link, that home is removed. If a
program has just saved a file over the name, the file stays. A free name is taken with `symlink`, which replaces nothing.
Without an exchange, as on NFS, the new link is renamed over the old one. But a link to a file is first moved away if another
file lies beside it, which may be the draft of a save.

A program should use a database only while the link leads to its tree. A child process, `lease-heir`, keeps the old leases if the
peer is killed, and puts the link back if a program waits there. It also holds a lease and SQLite's own lock on each of the new
tree's databases. If the link goes back, it keeps that lock where a program has come, until the program has gone or a switch
to that tree has stood. It outlives the peer, but not a stop of the whole service.

A real folder at `OUT/NAME` is *adopted*: it is exchanged with a link to the very place that it goes to, so every path
still means the same file. A connection from before then finds its logs by way of the link, as old SQLite does. So if a
database was open at that moment, then until the machine is restarted the wait covers that tree even with `--no-database-wait`, counts its empty files too, and is held by
readers in WAL mode and by a database that gives no lease. A real file is exchanged at its next update, and its logs follow it.

Where there are no links, the old tree is renamed into a home and the new one to `OUT/NAME`, and a note says
which version that is. The logs of a bundle of one file are copied first, to the state folder if their drive is full, since SQLite deletes a log that
it finds without its file.

A home is the version that its name says. If `OUT/NAME` has an earlier version's tree, the ledger's version is built again.
A real folder has no such name, so it counts as an earlier version's if it has an old file that this version has dropped.

`Judgement` decides which replaced trees stay whole, `Retention` when each gets a pass, and `Pruner` what may go.
A withdrawal deletes files as they pass, and bookmarks those that cannot go yet, so it also ends in short runs. From its second
run on it takes their names too, since only a file that no program could reach is sure to be the same after a power cut.
`Disposal` renames each file under a lease before it deletes it, and puts it back if a program has come for it or has
written its log. No file that may be a database gets a second name: none that has at most one byte, has a database's name or
SQLite's header, or looks encrypted.

## The patrol

Some changes leave no trace in a file's times: a disk that decays, and a program that writes a staged
file and forges its date within the same kernel tick (at most 10 ms) as a write of the peer's.
So every holder reads its complete copy again, from 10 s after `complete`, at 4 MB or 40 files a
second, and again a day after each round.
A read for another peer, or the next start, may find the change sooner.

## Phases

Each version that is fetched is in one of these phases. Code: `src/store/download.cpp`.

| Phase | What happens | Who does it |
|---|---|---|
| linking | Files whose bytes match those of the installed or the previous version become hard links in the staged tree | `Linker` |
| planning, preparing | The peer finds what else local files have, and reserves room | `Stager` |
| staging | Segments are written, committed and read back. A linked file is never written: a copy takes its place first | `Stager`, `TreeWriter` |
| verifying, complete | The tree is in its home, and is only read. It is shown once it is known to be whole | `Installer`, `Watcher`, `Scrubber` |
| modified | A program has changed it, and it is left so | |
| relinking | A repair builds a staged tree with all that is sound. It then goes on with preparing | `Linker` |

Until the switch the old version stays as it is, and so do [a few unfinished ones](../bundle/choosing-versions-in-0.3.1.md), as sources of bytes.
Blocks that two versions have in common are shared where the file system has reflinks.

A repair begins once the first lost segment has arrived, or at once if none is lost. Only `Account` changes the ledger.

A version that would take the state folder's place is refused.

## Faults

| What happens | What the peer does |
|---|---|
| Power cut or kill | Resumes from its last report. No clean-up is needed |
| A write or sync fails | Fetches the unsynced segments again, since the cache may now show bytes that the disk lacks. Gives new files their names again |
| A failure lasts, so that it cannot look at a complete copy | Reports the copy as incomplete until it can |
| Flipped bytes in staged or installed files | Announces the loss with `discarded`, and fetches only those segments |
| Flipped bytes in its own records | Uses another copy of the record, fetches the page, or does without those few packets |
| A ledger cannot be read | Waits up to a minute, so that a passing fault does not look like an older version |
| The state folder is lost | Finds its bytes in the staged or installed files, by their hashes |
| `--out` names another folder | Copies what it has of the version there, finished or not. Its totals do not fall. The old folder is left as it is |
| The output folder is moved, or its drive is mounted elsewhere, and `--out` has the new path | Knows the folder by the files in it, and carries on there |
| The file system has no modes, as NTFS and exFAT usually have none | Installs without them. `verify` accepts that every file seems executable. A program that it will not show as executable is refused |
| `OUT` or `OUT/NAME` is read-only | Names it, and tries again every 8 s. It changes no folder's mode to get its way |
| A symbolic link takes the place of a file or folder | Treats it as any other change. Nothing is written through it |
| The link `OUT/NAME` is removed | Makes it again |
| The installed tree is removed | Fetches and installs it again |
| Two names differ only in a way that the file system ignores | Refuses the version before fetching it, and names the path |
| A second peer uses the state or output folder | The second stops at once |

## Publishers and seeds

Their files are served where they are, and never changed. If `OUT/NAME` exists, they are [copied there too](../bundle/choosing-versions-in-0.3.1.md). So is a published folder that holds more than was signed, if the peer has an
`--on-complete` command, which is given that copy. A damaged file is named in the log, and its segments are not
offered until it is right again. Such a folder is reported `complete` only if it has all that was signed. A seed may hold
nothing else, while a published folder may also hold what `publish` left out. It stops counting when any signed file changes, or when a database's log beside one has content.
If a seed lacks a file for 20 seconds, or a published folder stays missing or empty that long, the peer puts the
bundle into `OUT`, from the snapshot or from neighbours. It goes back to the folder if that returns before anything has arrived. A seed whose share stops answering
before it has been reported `complete` is given up after about 15 seconds. After that, the bundle is stuck until the share answers.

A `--seed-from` path that differs from the newest version at the start gives what bytes it has to an ordinary download
into `OUT`. The peer reads all of such a path before it fetches or serves that version, at each start until it is
complete. A peer refuses to install over or inside a seed, or the files that any bundle was published from, until they
are moved. A path is a seed only while it is given: a start without it treats it as any other of the user's folders.
`import` spares the seeds of the settings file, and those that the peer last served from. A seed that is missing is an error at a peer's first start. At later starts it is a
warning, and the peer fetches that bundle instead.
