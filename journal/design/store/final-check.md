# Proving a copy without reading it twice

## Problem

`complete` must follow a check of the bytes on the disk, and another program may change a staged file at any time. The
plain answer, hashing everything at the end, adds to the last peer's time: 12 GB at 35 MB/s is nearly six minutes.

## Options

`bench-store FILE SCRATCH 61 28`: 61 stores on one ext4 disk, each given 128 MB at 28 Mbit/s, on a 32-core machine that
other jobs kept at a load of about 60. One run each. The time is from the last segment to `Completed`.

| Option | Median | Worst |
|---|---|---|
| Hash every segment again at the end | 472 ms | 564 ms |
| Read back at each write, and prove the files untouched since | 15 ms | 24 ms |

The first is still in the code, as the fallback where there is no proof. It was measured by making `leased` false in
`TreeWriter::modify`. Its pass came from the page cache, so a bundle larger than memory would fare worse. With
the proof, 12 GB in 10,001 files (mostly zeros, at 1 Gbit/s) was complete 35 ms after its last segment.

These were weighed and not built:

- Times of change alone. The peer's own writes move them too, so a foreign write during one of ours, or in the same
  clock tick after it, is invisible.
- A lease for the whole download. It would block every other program's `open`, a backup's too, until the peer noticed,
  and it needs a handle for each file.
- inotify. It does not say who wrote, and needs a watch for each folder.

The chosen proof takes a lease for the length of one write, and then dates the file into the past, so that any later
write moves the date. A file that lies within one segment needs no lease, since it is read back whole after its date is
set. The fixed date has a second use: it tells a user's edit from decay.

## Reading back from the medium

The read-back above came from the cache, so a disk that stores wrong bytes got a wrong `complete`. The alternative moves
the store's one hash from before the write to after the commit, and gives it a direct read (`O_DIRECT`), which leaves the
cache for serving. It was built for every segment (bb6add4), and then narrowed (3b3dda4).

All on ext4, at a load of 20 to 50 unless stated. The ranges are of all runs. The slow disk is a loop device, capped by the kernel's
throttle. That caps reads and writes separately and misses background writeback, so the halved caps stand for a disk that
shares 35 MB/s and 400 operations a second between the two.

| | From the cache | All from the medium | Small files and local copies from the cache (chosen) |
|---|---|---|---|
| 16 stores, one file of 128 MB at 28 Mbit/s (36.6 s): last segment to `Completed`, worst store, 2 runs | 5 ms | 17 to 18 ms | 22 to 24 ms |
| One pair on loopback, 1 GB, 4 or 5 runs: time | 3.5 to 8.1 s | 4.1 to 7.7 s | 4.6 to 8.0 s |
| The receiver's CPU for each MB | 4.6 to 5.8 ms | 4.7 to 5.6 ms | 5.0 to 5.5 ms |
| Read from the disk while fetching, and while serving it on | 0, 0 | 1,033 MB, 0 | 1,033 MB, 0 |
| The pair with 100,000 files of 1,280 bytes, in turn, at loads of up to 116 | 7.5 to 12.8 s | 19.1 to 26.6 s | 7.6 to 31.8 s |
| The same side by side, each on a fresh file system, 3 runs | 10.9 to 11.3 s | | 10.8 to 11.7 s |
| Slow disk, 128 MB at 100 Mbit/s (10.24 s), 3 runs: one file | 10.25 to 10.26 s | 10.27 to 10.38 s | 10.26 to 10.37 s |
| One file, halved caps | | 10.5 to 10.7 s | 10.5 to 10.7 s |
| 640 files | 10.27 to 10.29 s | | 10.4 to 10.5 s (10.5 to 10.7 s halved) |
| 2,000 files | 10.26 to 10.27 s | 10.6 s (14.6 to 14.8 s halved) | 10.26 to 10.28 s |
| 10,000 files, 1 run | 10.4 s | 30.8 s | 10.3 s |
| 100,000 files, 1 run | 28.0 s | 280.7 s | 26.2 s |

The medium costs a read for each file, so reading everything from it loses on small files. It also made an update of 1 MB
in 128 MB read 130 MB from the disk, against 1 MB now: local copying is bound by the disk, so a third pass would add half
to its time. For the rest, the price is a wait at the end that does not grow with the bundle, 0.05% of the first row and
up to 0.4 s on the slow disk. And a transfer that the disk limits, such as an import or a link above 140 Mbit/s to that
disk, can take up to twice as long (by arithmetic). The loopback times were too noisy to show a difference.

A drive's own cache can still answer a direct read. Where a file system refuses one, the range is dropped from the cache
and read in the ordinary way.

## What was wrong at first

- The first version (55c9960) trusted a read of a file that it had not dated, such as a source's or one just edited. On a
  simulated disk with a 2 s clock, the fault suite edited a file twice in one tick and got a wrong `Completed`. Now such a
  read counts only a tick after the file was first seen as it is (9c7f083).
- The date was then taken as enough on any clock. The suite put the date back after its edit, within the same 2 s tick.
  Now a file system that keeps whole seconds gets the second pass (41818dd). The same forgery within a 10 ms tick remains
  possible, until [the patrol](../project/caveats.md) reaches those bytes.
- A source dropped a segment for good after a passing read error, since its file never changed. It now tries again.

## The read-back's buffer

Reading from the medium first took a fresh aligned block for each read. That fragmented the heap: eight peers with 64 MB
peaked at 33.7 MB, against 29.7 before. A fixed `mmap` threshold gave 25.8 MB, but cost 8% more CPU. One buffer for each
thread gave 29.2 MB at no cost, and was kept. One run each.
