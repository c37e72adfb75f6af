# Syncs wait together, and not for other programs

**The problem.** Each version makes about 25 syncs in turn, so 100 bundles of 100 kB took 75 s on a disk with 20 ms for a flush. And from 33 files on the store
synced the whole file system, so 1 MB waited 33 s for another program's 300 MB.

**Many bundles.** Bundles were already safe to step on several threads, for the sake of hung disks. Now a thread that is about to sync hands its lane to a new one,
if another job is due, for up to 32 at once. The file system's journal and the block layer then join the waits. No sync was removed or reordered.

| Option | Time | Flushes |
|---|--:|--:|
| One thread | 75 s | 2,665 |
| Hand over at a sync | 21 s | 325 |
| One commit for all bundles, in the store | Not built. Each step of an install would have to become resumable | |

The disk was a mock, and each figure is of one run. The goal was 15 s. What is left is 1,184 seeks of 12 ms, for the five small files of each version.

**Other programs.** The store syncs the whole file system only if the files that the version must make, at 256 kB each, outweigh all that the machine has unsynced.
The 1 MB then took 1.9 s. A fixed limit of 1,000 files lost on paper: it costs a quiet hard disk 20 s where one sync took one. The kernel tells an ordinary user only
the sum for all disks, so a busy second disk can make the store sync file by file, which is slower and as safe.
