# A disk of 150 operations and 80 MiB a second

## The roofline

Every byte is written and then read back. At 250 Mbit/s, 1,500 MB take 50.4 s to arrive, and the disk needs 36 s for their bytes alone.
The aim was 1.25 times the time on a fast disk, or 63 s.

The disk is ext4 on a loop device over a FUSE file, in two models. *Capped* has a budget of requests and one of bytes side by side, as a cloud
disk has, each shared by reads and writes. *Seeking* does one thing at a time, and adds 6.7 ms for each seek or flush. The mixed bundle
has 70% of its bytes in six files, 20% in files of about 1 MB, and 10% in files of about 25 kB. Each figure is one run on a busy machine.

| Time over that on a fast disk | 07fa88a | Now |
|---|---|---|
| One file, capped | 1.05 | 1.05 |
| One file, seeking | 1.24 | 1.09 |
| Mixed, capped | 1.46 | 1.30 |
| Mixed, seeking | 1.57 | 1.35 |

## What each change gave

With 500 MB of the mixed bundle on the seeking disk, where a fast one takes 17.1 s. Each row adds to those above it.

| | Reads | Writes | Flushes | Time, s |
|---|---|---|---|---|
| Before | 1,621 | 1,518 | 243 | 27.1 |
| The read-back's buffer lies in a huge page, which accounts for the reads. Commits are spaced by five times their cost, which accounts for the flushes. No early writeback while reads wait | 1,061 | 1,513 | 112 | 25.9 |
| Whole files of 64 kB or more are written back early after all | 1,049 | 1,265 | 112 | 25.0 |
| In each batch of reads, the small files go first | 900 | 1,200 | 118 | 24.2 |
| Runs of 8 MB in place of 2 (not kept) | 770 | 1,170 | 130 | 22.5 |

The longer runs gave nothing on the capped disk, and each thread that reads would hold 16 MB for them.

I had expected the sync to join small files best if it were left everything. A script that wrote the same files showed the opposite: 822 requests for 50 MB
of small files, and 310 if those over 64 kB were sent ahead. For large files written in order it is the other way round, 381 against 1,052.
`fallocate` helped segments that came in random order (561 against 750) and not those in order, and was not built.

## What is left

The mixed bundle misses the aim. Its files lie in order of name, so the link limits the large ones and the disk the rest, and neither can make up for
the other. ext4 scatters files of 64 kB to 8 MB, so each costs a request to write and another to read.

## Processor time

For one file of 600 MB at 210 Mbit/s, the store's threads took 1.30 ms for each MB in 07fa88a, and now take 0.98. Most of that gain is
[the table of mounts](small-files.md#a-thousand-bundles). Of what is left, 0.4 is the write into the page cache, half of it the kernel's clearing of new
pages, and 0.1 starts the writeback. The store hashes no fetched segment with SHA-256 again: it compares a keyed fingerprint. Writing past
the cache would spare the 0.4, but a peer that relays would then pay it on reading, and a slow disk would get a third pass.
