# One budget of memory

**Problem.** Peers that fetched 12 GB peaked at up to 265 MB, and the aim was 160. The suspects were budgets that nobody summed:
96 MiB of open pieces, 32 MiB of unwritten segments, 40 MiB for each child and 40 MiB of slack in the heap.

**That guess was mostly wrong.** We counted live bytes by the caller of `new`, in five relays that fetched 1.8 GB at 300 Mbit/s
and 30% loss. At the peak one of them had 126 MB resident:

| What | MB |
|---|--:|
| Heap that was free, but resident in huge pages | 36 |
| Decoded segments, in the cache or on their way to the disk | 26 |
| **Layouts** | **20** |
| Open pieces | 11 |
| The program, and the rest | 33 |

Segments are cut by content, so nearly each has its own number of symbols and so its own layout, of about 30 kB in 450 allocations.
The cache kept 2,048 of them. It alone grew with the bundle, towards 45 MB, and its small long-lived blocks lay all over the heap.

**Changes.**

- The cache keeps the layouts in use, and at most 128 others.
- The heap grows by 8 MiB at a time, not 32. In huge pages, slack is resident.
- Pieces and unwritten segments share 96 MiB. Serving gets what they leave, and at least 24 MiB.

**Result.** Five peers fetched 12 GB in 10,000 files at 300 Mbit/s, 40 ms and 30% loss, on thin disks. They peaked at **148 MB** at most, and took
1.055 times the bound. That is one run, and the 265 MB was of twelve peers. Laptops of `weak`, which have more parents and children, peaked at up to 158 MB with 800 MB.
About 35 MB of their heap is still free but resident, probably because blocks of packets split the buffers that segments leave.
