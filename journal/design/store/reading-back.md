# Reading every byte back from the medium

## The problem

Promise 1 says that `complete` means right bytes. 0.1.0 read a segment back with `O_DIRECT`, but compared it with the cache
if it held many small files or had been copied from local ones, because a read for each file seemed too dear. Sources and
seeds were checked from the cache too. A loop device over a FUSE file that changes one marker on its way to the disk showed
`complete`, exit 0 and a go with wrong bytes installed. So did one large file on ext4 with `data=journal`, where the code
believed that it was reading directly. `verify` dropped the cache first, and passed a decayed file while a viewer had it mapped.

## What the kernel does

A file of 4 MiB (1,024 pages) was written and synced, on loop devices under Linux 7.3. Pages read from the device come
from `getrusage`, and cached pages from `mincore`.

| File system | `STATX_DIOALIGN` | A direct read took from the device | Cached after `DONTNEED` | The same while mapped | A reflink's read took from the device |
|---|---|---|---|---|---|
| ext4, and an overlay on it | 512 | 1,024 | 0 | 1,024 | no reflinks |
| XFS | 512 | 1,024 | 0 | 1,024 | 1,024 |
| ext4, `data=journal` | 0 | **0** | 0 | 1,024 | no reflinks |
| Btrfs | not told | 1,024 | 0 | 1,024 | 1,024 |
| Btrfs, compressed | not told | **0** | 0 | 1,024 | 352 |
| tmpfs | not told | 0 | 1,024 | 1,024 | no reflinks |

The kernel's source agrees. `ext4_dio_alignment` gives 0 for journalled data, inline data and verity, and both `statx` and
the choice of a direct read go by it. Btrfs falls back to the cache for compressed and inline extents. `mincore` tells the
truth only to a file's owner and to those who may write it. `io_submit` holds requests back, so that they can be joined,
only when it is given more than two.

So a direct read is trusted only where `statx` vouches for it. Elsewhere the range is evicted, and `mincore` checks that.
A reflink has a cache of its own, which gets round a mapping on Btrfs. For a mapped file on `data=journal` nothing works
short of reading the block device as root, so `verify` says that it could not check it.

## Mapped files

At first the peer took the cache's word for such a file, unless an update could copy it. That broke promise 1 after a
restart. Refusing every cached read would have let a map viewer end `complete` at the next daily round. So the proof
remembers whether the medium has given each segment since its files last changed. The cache can keep that up, but cannot
begin it.

What then gets the bytes read depends on whose file it is. An installed one goes through the ordinary repair, which copies
it and reads the copy back, and so also heals decay beneath the mapping with no neighbour. A seed is copied to the output
folder, like any seed that disappoints. A published file is never changed, so it is served and named until it can be read.
Trusting the ledger's `proven` time across a restart would have spared all three, but a restart is when decay must be found.

## Small files

20,000 files of 4 to 36 KB (400 MB), as a peer had written them to ext4 on a loop device in memory. A small program read
them, 32 at a time. The figures are medians of three, on a busy machine. Requests are the device's own count.

| Way | Requests | CPU, s |
|---|---|---|
| From the cache, which proves nothing | 0 | 0.15 |
| Evict, then read each | 20,697 | 0.71 |
| Evict, `WILLNEED` for all, then read each | 20,697 | 0.43 |
| A direct read of each | 20,697 | 0.34 |
| **Direct, 32 in one `io_submit`** | **2,183** | **0.18** |
| The same with 128 | 1,867 | 0.15 |

Files that were written together lie side by side, and one `io_submit` lets the kernel join their reads. At 150 operations
a second, that would be 15 s in place of 138 s (extrapolated). 128 at a time gains little, and with the 16 threads of
`verify` it would pass the usual limit of 1,024 open files. I had expected `WILLNEED` to join requests too. It joined none
on this device, but it saves processor time, so the path that evicts uses it.

Two ideas were not built. Reading the block device by `FIEMAP` needs root. The thread's count of blocks read could prove
that a direct read was real on any kernel, but read-ahead and metadata add to that count, and holes add nothing.

## What it costs

One run of a whole fetch at 400 Mbit/s on loopback, and the median of three runs of `verify` on two cores. Every fetch took
8.6 to 9.3 s, which is the link's time.

| 400 MB on ext4 | Fetch: reads | Fetch: CPU, s | `verify`: reads | `verify`: CPU, s |
|---|---|---|---|---|
| 20,000 files, 0.1.0 | 5 | 4.5 | 20,939 | 1.21 |
| 20,000 files, a segment at a time | 2,725 | 5.2 | 2,729 | 0.73 |
| 20,000 files, in runs | 2,531 | 5.5 | 2,341 | 0.92 |
| The same on `data=journal` | 21,580 | 7.9 | 21,025 | 1.53 |
| 4 files, 0.1.0 | 1,256 | 2.9 | 430 | 0.45 |
| 4 files, a segment at a time | 1,308 | 2.8 | 1,312 | 0.43 |
| 4 files, in runs | 1,151 | 3.0 | 957 | 0.38 |

A segment at a time, the small files took 2,282 reads on XFS and 21,634 on Btrfs. With that build, a source with
1 GB took 1.3 to 1.6 s from a cold start to `complete`, against 1.3 to 1.5 s before. With a warm cache it took 1.4 to 1.8 s, against 0.9 to 1.0 s.

## What went wrong

- A direct read has no read-ahead, so `verify` of large files made three times the requests of 0.1.0. Neighbouring segments
  are now read in runs of up to 1.9 MB. I expected about 460 requests and got 957, probably because a request holds only
  so many scattered pages. That is still twice 0.1.0.
- The first version of runs read a whole run again, segment by segment, if any of its files was short or missing. A fetch
  then read 489 MB for 443, and a small update read 6.2 MB for 4. Runs now stop before a segment that is not held, and only
  the segments of a troubled file are read again.
- The simulated disk's `flip` changed the cache and the medium together, so no test could have told them apart. It now has
  a medium of its own, and the fault suite has a disk that lies. With cached reads put back, seed 79 failed.
