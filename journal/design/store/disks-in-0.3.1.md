# Disks (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

What the peer does about a disk that is too small, that is away or that does not keep what it is given, and how
`status` and `verify` stay true meanwhile. [Storage](storage-in-0.3.1.md) describes saving and installing.

## Room

Before it fetches a version, the peer reserves room for all of it. It counts whole blocks, since a file of 100 bytes
takes as much room as one of 4,000, and it counts inodes, of which each file and folder needs one. Files that are linked
with the installed version need no blocks. Nor do blocks that Btrfs or XFS can share, but an insertion shifts the rest of
its file, and those cannot be shared.

All bundles reserve from the same free space, in the order in which their indexes arrive. If two do not both fit, the
first is installed, and the second waits without taking any room, also after a restart. But a version that has gained nothing for 20 seconds leaves its room to one
of a higher priority, or after 10 minutes if it is an update, which gives room back once it is installed. It gets the room back if
the urgent one does not begin within 20 seconds, or later gains nothing for 10 minutes.

When the state folder is on the same disk, a new
version must also leave room for the peer's own records: a quarter of its first 4 MiB and 3% of all, up to 65 MiB, and 16 inodes. A repair takes only room
that no version has reserved.

A version that does not fit is *stuck*. The log and `status` say how many bytes or files to remove. The peer keeps
serving, looks again every second, and carries on by itself. A reservation binds only the peer. If another program takes
the room, the peer notices at its next write and stops the version that no longer fits.

While it fetches several bundles, the peer really takes the room for the rest of the one that needs least, in the file
`OUT/.kestrel/room`, so that one can still finish. On FAT, exFAT, NTFS, FUSE and SMB it must write that file, and the second
bundle's fetch begins only then. The peer never throws away what it has decoded of a newest version.

### What makes room

The peer deletes something for a version only if that version then fits. The bytes that `status` asks you to free allow for
this. Things go in this order, and only as many as are needed:

1. The bundle's unfinished versions that are of no more use.
2. Patches and packed segments that are kept for neighbours.
3. Previous versions, the bundle's own first. These also go when under 64 MiB are free.
4. As a last resort, what the bundle could still use: its patches and its unfinished versions.
   No other bundle gets these.

A correction needs no room for a second copy of what is already fetched. Where both do not fit, the peer moves the
segments over, a few at a time. On FAT, exFAT and NTFS it moves whole files, and a large file's segments are fetched again
if an insertion has shifted them. A rollback takes over the previous version's files in the same way. It takes a database only as the previous version is
deleted for its sake, and only if no program has it open. Where the disk cannot tell that, both wait for a restart of the machine.

Saved packets take only room that no version has reserved, and never the last of the state folder's disk. A laptop that
has no room for more of them leaves those for later, so a cast takes longer to serve it. If another program takes room, each finished
segment's packets give theirs to the next segments. FAT, exFAT and shares cannot do that, so there the peer waits for room. It keeps the packets either way.

At its very first start the peer must save its identity. On a full disk it says `Waiting for room`, tells systemd that
it has started, and joins the fleet only once that is done.

## A drive that is away

If `--out` is on a drive of its own, the peer remembers where that is mounted. While nothing is mounted there, at a
start or later, each bundle is stuck with the reason `the drive that holds ... is not mounted`. The peer stays in the
fleet, writes nothing into the bare mount point, and discards nothing. Once the drive is back it checks the files and
reports `complete` again.

If the drive is gone for good, give the peer an `--out` outside its mount point. To use the same path without a drive, remove the file
`drive` from the state folder and start the peer again. A blank drive at the same mount point is simply filled.

If `--out` is a link, and you point it elsewhere, each bundle is stuck until you start the peer again.

If the drive holds the state folder too, the peer does not start without it, and says so. It knows such a drive by a note in
`~/.cache/kestrel/drives`. A command of root's also reads the notes of the service and of all other users, which it finds
by the links `/var/tmp/kestrel-cache-*`. `kestrel fleet` refuses too, since it cannot see what was published there.

If the state folder has a drive to itself, a running peer waits for that very drive, and keeps no records on another one in its place.

The peer cannot know of a drive that it has never seen mounted, nor of one that holds its cache folder as well. For those,
give the service a `RequiresMountsFor=` line.

## Bad sectors

When a staged segment does not read back, the peer fetches that segment again and names the file. Then:

1. It writes the segment to the same place, because a drive often replaces a bad sector when it is written.
2. If that fails, it copies the file to other blocks, up to twice. The old blocks of that one segment stay in
   `OUT/.kestrel/bad`, so that the file system does not hand them out again. Leave that folder alone.
3. If that fails too, the version is stuck with the reason `the disk does not keep what is written to it`. The peer tries
   again after a minute, and then waits twice as long each time. Other bundles carry on. Have the disk replaced.

## What status and verify rely on

| Situation | What they do |
|---|---|
| The disk is too full to record a new version | They show that version as incomplete, and say why. The peer notes it in `STATE/stuck`, whose blocks it takes at each start. While that list is full, which takes 30 to 180 versions, they call no bundle complete |
| The disk takes no writes at all | They ask the running peer too, and the worse answer holds. If it is silent for 2 s, they go by the records |
| The peer is between a write and its sync | They read its records from the medium and sync them, so a power cut takes back no progress that they have shown |
| The peer has heard of a version, and has not yet recorded it | They wait up to 2 s for the record, and show the version as incomplete. If the disk takes nothing, they note it in `/dev/shm` and `/var/tmp`. So they go on showing it after a kill or a restart |
| The peer's syncs fail | They may show more than the `progress` event, which counts only what the peer itself has synced |
| A version's records are damaged or lost | They name the bundle, and `verify` fails. This ends when that version or a later one has been fetched or published again |
| An update or a repair replaces the files while `verify` reads them | It starts that bundle again |
| Another program has a lease on a file, as a file server may | `publish` and `verify` wait 5 s for it to give way, and the peer for as long as it takes. The kernel ends such a lease within 45 s |
| A `-wal` or `-journal` file with content lies beside a signed file | `verify` says that the signed file differs, because SQLite reads the two together |

## Reading back

Every check of a copy reads the medium, and not the system's cache: before `complete`, after a restart, for a published
folder or a seed, in the daily round, in `verify` and after an export. Code: `src/store/inspect/read_back.cpp` and
`src/app/host/medium.cpp`.

| File system | How it is read |
|---|---|
| The kernel says that a direct read reaches the medium: ext4, XFS and F2FS, from Linux 6.1 | Directly, which leaves the cache for serving. Up to 32 small files go in one call, and the kernel joins the reads of those that lie side by side |
| All others, such as Btrfs, FAT, FUSE, and ext4 with `data=journal` or encryption | The peer empties that part of the cache, checks that it is empty, and reads. Each small file costs the disk one operation |
| tmpfs | Memory is the medium |

A page stays in the cache while a program has it mapped. Such a file is read directly where that is known to work, and on
Btrfs through a nameless reflink. That leaves ext4 with `data=journal` or encryption, and Btrfs folders that this user
cannot write to. There, what the cache says of a mapped file never makes a copy complete:

| The mapped file is | What happens |
|---|---|
| Part of a copy that the running peer has reported complete | The copy goes on counting |
| Installed, at a start or an update | A copy of the file takes its place, and is read back. The program keeps the old one. Without room for that, the peer waits for room or for the program to close |
| In a seed | The seed is copied to the output folder |
| Published, at a start | It is served, and the log and `status` name it. It counts as complete once the program has closed it |
| Read by `verify` | `verify` fails without blaming the file, and asks you to close the program |

Some caches are out of any program's reach: the drive's own, that of ZFS, that of a FUSE driver or a file server, and
the one for files of a few hundred or thousand bytes that Btrfs and ext4 with `inline_data` keep among their own records.
