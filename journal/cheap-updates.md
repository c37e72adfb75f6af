# An update that costs one reading, and a disk that keeps up

All figures are from `bench/disk`: two real processes on loopback, and ext4 on a loop device in memory. That disk gives about
2.2 GB/s, so work on names counts for far more than it would on a laptop.

## A one-line fix

The aim is 1.2 times as long as `verify`, and writes of 2% of the bundle. Linking had already met the room. It took 2.9 times as
long, because the peer read back on one thread, a segment to a step, and walked the tree six times.

| Change | Files | Machine | Update | `verify` |
|---|---|---|---|---|
| Before | 20,000 in 2.4 GB | busy, 4 cores | 6.3 and 5.3 s | 3.8 and 4.0 s |
| Read back and link on threads, and keep the kernel's read queues | the same | the same | 1.7 and 1.9 s | 1.9 and 1.0 s |
| The same build | 100,000 in 12 GB | busy, 4 cores | 16.8 and 11.7 s | 7.8 and 8.8 s |
| Survey on threads, and find logs by listing each folder | 100,000 in 12 GB | idle, 4 cores | 7.7, 7.2 and 7.1 s | 5.3, 5.6 and 5.9 s |
| The same build | 20,000 in 2.4 GB | idle, 32 cores | 1.0, 0.9 and 1.0 s | 1.0, 1.1 and 1.0 s |
| Link without opening, and one survey fewer (60aa912) | 100,000 in 12 GB | a load of 8 to 25, 4 cores | 10.7, 10.9 and 9.5 s | 8.4, 8.5 and 7.5 s |

So on four cores the aim is missed: the ratio is 1.28 at the median and 1.29 at worst. The last row's changes showed no gain over the
1.29 of the idle machine, though the two were not measured side by side. What is left is the linking and the looks before the switch,
which do not overlap the reading. On a disk of 100 MB/s they should be a few percent, but that was not measured.

A profile of the third row had 2.5 s of linking, 7 s of reading and 2.2 s of surveys. The changes were not each timed alone.

- **Threads.** The store still starts none. Its owner lends it a parallel loop, as `verify` has. A step reads twice as much as the
  last if that took under 150 ms, so a slow disk never looks hung. Each thread only collects what it saw, and the proof hears of it
  afterwards, run by run. A run that saw a file in another state therefore undoes those before it.
- **A wrong guess about `verify`.** We took it for the floor. But each batch started new threads, each thread made a queue for its
  reads, and the kernel takes long to end one. Keeping the queues is the only change to `verify` between the first two rows, apart from
  times of access. So the target moved away as we came closer.
- **No reading to link.** The linker read a file unless its time of change was old, which pruning had just spoilt. Nothing rests on
  its judgement, so the two indexes and the file's date now suffice. Such a file is not even opened. The last look before the switch
  parts it from its link if it has a writer.
- **No reading after pruning.** Removing the tree before last moves the time of change of every shared file, so the whole bundle was
  read again after each update. Pruning before the linking was weighed, but going back needs that tree. The pruner now tells the
  proof of each name that it removes, as the linker does of each that it makes.

Giving the lent threads a lower priority was tried on the link bed's `field`, with 100 MB in 500 files and 5% changed. The last peer took
5.96 and 5.64 s, against 6.34 and 5.43 s, on a busy machine. That shows nothing, so it was left out.

An update writes 105 MB, or 0.9%. From the second on it also prunes a tree, and writes 160 to 173 MB, or 1.4%. The first takes
23 MB of room, and later ones give back what they take.

## A deep tree

1,500 levels took 53 s of processor time for 90 kB. For each file the peer visited every folder above it, and built each path by
inserting at the front. A failed `openat2` already tells whether a link is in the way. If none is, the peer now begins beneath the
last folder that exists. It takes 1.4 s, against 0.04 s for 150 levels, whose paths have a hundredth of the bytes.

## A thousand bundles

Fetching them still grows faster than the job: 0.3 s for 100 bundles of 20 kB, and 8.9 s for 1,000, on a busy machine. At 087e4df it was
0.3 and 5.5 s. A profile has no single cause. Describing every bundle for the census and for each event takes 19% of the processor's time,
planning over all of them 12%, and listing folders 13%, mostly the workshop, which marks and ballast have made longer. None was changed.

## Holes

The index does not say where a file has holes, and need not: 16 KiB of zeros become one. Shorter runs are written, since a database
with scattered empty pages would otherwise lie in thousands of pieces. A hole is punched and not merely skipped, because a repair
writes over wrong bytes. Segments of zeros are known from their hash, so no room is reserved for them.

## A disk of 150 operations a second

At 250 Mbit/s that is 4.8 operations for each MB. Segments of about 350 kB came in a random order, and each cost a write and a read
of its own. The cap is the kernel's, on the peer's own requests, for reads and writes apart. It does not see what the kernel writes for
a sync of the file system, so the device's counts are given too.

| 600 MB in 500 files | Uncapped | Capped | Reads | Writes | Flushes |
|---|---|---|---|---|---|
| Before | 20.3 s | 38.0 s | 2,482 | 3,236 | 177 |
| Neighbours together, writeback in batches, one sync for many files | 20.8 s | 21.5 s | 1,750 | 1,339 | 220 |

The three changes were measured only together. Always fetching aligned runs of eight was not built: peers that draw the same run would
ask a source for the same segments, eight times as often by our estimate. So a peer follows an open segment only among those that are
equally rare, and only once 8 MiB have waited for its disk. Putting the read-back off until neighbours had come would have left most of
it for the end.

1.5 GB in 1,250 files took 51.4 and 51.7 s capped, against 51.5 and 51.3 s, with 140 operations a second in all. 10,000 files of 20 kB
took 82 s, and a plain copy and read 95 s. The cap counts each small file's read before the kernel joins them. The device saw 3,958
operations from the peer, and 15,445 from the copy.

## The end of a transfer

We expected to find much of the headline's last second here. On the link bed's `field`, from the write of a peer's last segment to its
`complete` took 15 ms at the median and 47 ms at worst on ext4. On tmpfs, where everything is read again at the end, it took 47 and
111 ms. That is one run each, after the read-back had been given threads and fingerprints. Nothing more was done about it.
