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

## What was wrong at first

- The first version (55c9960) trusted a read of a file that it had not dated, such as a source's or one just edited. On a
  simulated disk with a 2 s clock, the fault suite edited a file twice in one tick and got a wrong `Completed`. Now such a
  read counts only a tick after the file was first seen as it is (9c7f083).
- The date was then taken as enough on any clock. The suite put the date back after its edit, within the same 2 s tick.
  Now a file system that keeps whole seconds gets the second pass (41818dd). The same forgery within a 10 ms tick remains
  possible, until [the patrol](caveats.md) reaches those bytes.
- A source dropped a segment for good after a passing read error, since its file never changed. It now tries again.
