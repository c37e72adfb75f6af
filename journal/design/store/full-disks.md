# Full disks, absent drives and bad sectors

## Telling `status` on a full disk

A peer that heard of version 2 on a full disk could not make that version's folder. `status` and `verify` read only the
records, and called version 1 good.

| Option | Judgement |
|---|---|
| Ask the running peer | It says nothing once the peer has stopped, and the peer itself would forget version 2 |
| A ballast file that is deleted when the disk fills | Whatever filled the disk may take that room first, the peer's own writes included |
| **A file of 64 KiB, written in place** | It needs no new block or inode |

The file has only what a ledger could not take, and a saved ledger clears it, so there is one place for the truth at any
time. It was tried on full ext4, XFS and Btrfs. Btrfs never writes in place, so after `ENOSPC` the file is cut to nothing and
written again. Whether that second attempt was what made Btrfs pass was not looked into. A disk that is already full at the
first start of this release has no such file.

## Progress that a power cut takes back

A ledger's record is written nine times and then synced. On a full disk the first copies fitted, the write failed, no sync
followed, and `status` showed them. The same holds for a moment in every commit, and for good after a kill. Undoing the
failed write would have mended only the first. So the reader does the work: it reads the ledger from the medium, which leaves
out what a failed sync has lost, and then syncs it. At first the list of stuck versions was read from the cache, and it
needed the same. The fault suite now runs `status` and `verify` on copies of the disks. Without the reader's sync, seed
128 failed, and without the list, seed 24.

## Naming a bundle whose records are gone

A zeroed ledger has no name in it. Guessing from the output folder fails for published bundles, and would blame users' own
folders there. An empty file called `NAME@NUMBER` survives any damage to contents. Its number also tells when a later
version has made the damage harmless, so `verify` does not fail for ever.

## Room

Reservations are a table in memory. `fallocate` would bind other programs too, but it was not built: it writes zeros on
FAT, and takes blocks for what a reflink or a hard link would share. Instead each commit checks again. A version that no
longer fits gives up its whole reservation, so that another may finish.

Room for the records is demanded only of a version that has not begun. Demanded always, it would stop a version whose own
packet log had grown into that room. The first message asked for exactly the shortfall. A test freed that much and stayed
stuck, because the records had taken a little in between, so the message now asks for 64 KiB or 8 inodes more.

Reservations do not help once another program has taken the room, or an earlier release has: two half-done bundles then
both wait, though either might fit without the other. Letting one give way was built in 94cd7fb. After 30 s without room,
the plan that lost the fewest bytes was carried out and announced with `discarded`. On a real ext4 volume, with two bundles
of 12 MB, one gave up 2.5 MB and the other was installed. It was removed, because it throws away sound decoded bytes of a
newest version, which promise 2 forbids, and the fault suite needed a new excuse to let it pass. Both wait, and each says
how much to free.

## A drive that is away

A missing `OUT/.kestrel` cannot be the sign, since a user may remove the output folder to have it fetched again. The sign
is that the remembered mount point has the same device as its parent. `statx` can tell a mount point too, but systemd binds
a service's writable folders, so they would always look mounted.

The check is a wrapper round the file system, and not a call in each part of the store. Every path beneath the mount point
fails with an I/O error, which no part takes for a removed file, and the usual waiting does the rest. It costs one `stat`
for each call other than `stat`, and only where the output folder has a drive of its own.

## A bad sector

Fetching the segment again writes it to the same blocks, so 0.1.0 never finished. Punching a hole frees the block, and the
file system is free to hand it straight back. So the file is copied, and the old one is cut down to that segment and kept.
With one unreadable sector beneath ext4, 11 MB were fetched for a bundle of 10 MB, and the copy was sound after a remount.
