# Durable progress

## Problem

Reported progress may never fall, through power cuts, failed syncs and flipped bytes in the peer's own records. Yet a slow
disk has 400 operations a second, a bundle may have 100,000 files, and the last commit is part of the headline time.

## Syncing many files

Time from the last segment to `Completed`, from `bench-store` with one store on ext4, on a machine at a load of 40 to 50.
One run each, made by changing `kSyncsMax` or forcing `too_many_` in `tree_writer.cpp`.

| Policy | 1 file, 128 MB | 2,000 files, 128 MB | 100,000 files, 128 MB |
|---|---|---|---|
| One by one, up to 900 files a commit | | 179 ms | 381 ms (over 900, so whole) |
| One by one up to 32, else the whole file system (chosen) | 3 ms | 27 ms | 358 ms |
| Always the whole file system | 2 ms | | |

The guess was that syncing the whole file system would be slow on a shared disk. This run did not show that. The
one-by-one path stays for few files all the same, because the whole sync waits for every other program's unwritten data,
and before Linux 5.8 it reports no errors.

On an ext4 image of its own, at 100 Mbit/s, the device saw 77 writes and flushes a second for one file and 55 for 2,000
files, and 1.03 and 1.06 times the bundle in bytes. 100,000 files of 1,280 bytes took 4 times their size, since each fills
a block, in 600 operations a second.

## Where the whole sync cannot be trusted

FUSE does not pass `syncfs` to its driver, and Linux before 5.8 reports no errors from it. So it is used only on a list of
file systems, and from that kernel on. Elsewhere each 32 files are synced before they are closed, and every changed folder
at the commit. A file that is made before its first write is not synced while still empty.

`bench-store` with 128 MB at 100 Mbit/s, which takes 10.24 s, on loop devices at a load of about 40. Two runs each.

| Whole time | ntfs-3g, 2,000 files | ntfs-3g, 10,000 | exfat-fuse, 2,000 | exfat-fuse, 10,000 |
|---|---|---|---|---|
| `syncfs` and one folder's `fsync` | 10.3, 10.3 s | 10.6, 10.8 s | 12.7, 13.7 s | 14.0, 15.3 s |
| Each file (chosen) | 10.3, 10.6 s | 10.8, 11.1 s | 12.8, 13.0 s | 18.7, 25.3 s |

A real disk's flushes cost more than a loop device's, and no kernel before 5.8 was at hand.

On both drivers, a peer and its driver were killed four times during a download of 2,000 files, and the image was copied
without what the loop device had cached. Nothing was discarded, before the change or after it. Probably both drivers
flush their whole device for the one folder's `fsync`, which FUSE does not promise. On a simulated disk whose whole
sync keeps nothing, the old rule fails all four sweeps of `power_cut_test.cpp`, and the new one none.

The trial found another fault: both show every file as executable, so `kestrel verify` failed a sound copy. It now
accepts the bit where the peer's own lock file has it too.

## The last commit

An ordinary commit syncs the data and then the ledger, and an install adds a sync of the output folder. The ledger holds
the inode of the staged top, so a restart can see from the output folder that the install happened. The same inode tells which tree
is which after an exchange.

At first the install stood for the last commit, which left two syncs on the clock in place of three. But ext4 gives a
removed folder's number to the next one made, so a user's own `OUT/NAME` passed for a finished install, and `status` said
complete. Demanding a file with the peer's date stamp (843fb28) closed that, and opened a way for progress to fall
unannounced after an edit. Now the ledger is always committed first, with every segment held and a mark that the install
follows. That is less code, and the sync that the shortcut spared does not show: with 16 stores on one ext4 disk, the
slowest took 57 to 65 ms from its last segment to `Completed`, against 59 to 68 (`bench-store`, busy, three runs each).

## Two logs, not one

With packets and totals in one log and one sync, a power cut could keep the totals and tear the packets. A restart could
not tell that from decay, and would announce a loss that never was. So the packet log is synced first, and the ledger is
a file of its own.

## Records that outlive flipped bytes

An error-correcting code was not needed. A ledger is about 300 bytes, so nine copies still fit the one block that a commit
writes anyway, and they outlive any eight flips. Index pages are written once, since the swarm has them, but nine times on
the publisher, which may be alone.

## A failed sync, and a failed move back

Fault seed 7703 failed once the extra commit had shifted its draws, on a fault as old as the store. If the output folder's
sync fails, the install is moved back, since repeating a failed sync proves nothing. If that move failed too, the files
counted as installed, and `Completed` followed with a name that a power cut could lose. The move back is now retried
until it works. The sweep over every disk operation had only single failures, and now has pairs too. The first
retry came after the pruning that makes room on a full disk, which had by then deleted the version to move back to. The audit
found that, so the pairs are also tried as "no space". That showed one more: a change of mode that failed for lack
of space, or of permission, was taken for a file system without modes, and the copy completed without its executable bit.

## What the tests found

`tests/store/power_cut_test.cpp` puts a fault at every disk operation of an install and an update. It and the simulator's
fault suite found these, all in the first version (55c9960):

- A kill between making `_aside` and syncing its name, then a restart and a power cut, lost a user's file. A name that a
  process finds is not therefore durable.
- A failed sync lost a file's executable bit, which `stat` still showed. Modes are now set again, like data.
- Four failed reads in a row made a ledger look destroyed, and progress fell to zero. An unreadable ledger is now waited
  for.
- A segment that was decoded and then lost to a failed write was fetched from nothing, while its old packets still
  counted. `saved_bytes` then exceeded the true rank.

To see that the tests have teeth, each of these was removed in turn from 70 passing tests:

| Removed | Tests that failed |
|---|---|
| The sync of staged files | 23 |
| The sync of their folders | 13 |
| The sync of the ledger | 23 |
| The sync of the packet log | 3 |
| The sync of the install | 11 |
| The fixed date on written files | 4 |
| The hash before serving | 1 |
| The version in each record's checksum | 1 |
