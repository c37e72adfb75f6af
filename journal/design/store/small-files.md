# Many small files, and many bundles

All figures are from real processes on loopback, on three cores of a machine at a load of about 60. They are single runs unless
stated, and processor time is steadier than wall time. Files have about 600 bytes, and go to ext4 on a loop device in memory.

## Processor time

The store's thread had 98% of the samples, and `stat` alone 28%. A file took 28 calls of it.

| Change | Calls of `stat` spared for each file, by counting |
|---|---|
| With no earlier tree, no file is compared with the one that it replaces | 8 |
| Beside a file that was missing, the next is made at once, and not first looked for | 7 |
| Modes and writers are looked at once before the switch, and not twice | 1, and 7 more for a linked file |
| On a drive of its own, a missing name is not asked for twice | 6 in an update |

| 100,000 files | 087e4df | 07fa88a | Now | `cp -r`, a sync and a cold read |
|---|---|---|---|---|
| Processor time, s | 9.4, 10.4 | 11.6 | 7.9 | 9.7, 11.2 |
| Calls of `stat` for each | 20 | 28 | 12 | |

What is left is mostly the kernel's making of files. Looking names up from an open folder would spare about 5% more, and was not built.

## Memory

| Change | MB spared for a million files, by arithmetic |
|---|---|
| Names lie in blocks of the tree, and links' targets in a map, so an entry has 40 bytes in place of 88 | 38 |
| The list of entries is reserved, and does not double | up to 44 at the peak |
| What was seen of a file takes 16 bytes in place of 24 | 8 |
| The hashes of slices are appended to their record as they come | 64 at the peak |
| The store holds an earlier version's index once, and reads those hashes only for a segment that fails | 120 for each copy, in an update |

A million files now peak at 206 MB, and take 141 s. The plain copy and read took 166 s. An update of 100,000 peaks at 69 MB, where 07fa88a
took 131. An update holds two indexes and two proofs, so with a million files it is expected to pass 256 MB.

## A busy peer is not a hung disk

A step that took 15 s counted as a call that does not return. But the last look at 100,000 files is one step, since nothing may come
between it and the switch. Cutting such steps up would have given that up, and a patience that grows with the files would only move
the false alarm to a slower laptop. Each call to the disk now marks progress, and only 15 s without any is a hang.

## A thousand bundles

Each bundle's news made the census and the daemon look at all bundles, and each new head made the store list every version's folder.
Such looks are now spaced by a quarter of a millisecond for each bundle. The store also read the whole table of mounts at every step of a
download, to learn that a path which does not exist is no mount point. That was 14% of the profile, and the looks were 34%.

| Bundles of 20 kB, two or three runs | 100 | 1,000 | Ratio |
|---|---|---|---|
| 07fa88a | 0.41 s | 5.4 s | 13 |
| Now | 0.27 s | 3.4 s | 12.5 |

The ratio hardly moved, since the table of mounts was a linear cost. What remains above ten is flat in the profile. Heads arrive at a fixed
pace, so the fetch lasts ten times as long, and the timers that visit each bundle every second or two run that much more often.
