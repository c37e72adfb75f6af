# Chunk size, and where chunks end

## The problem

An update with 5% new bytes should deliver at most 1.35 times those bytes, headers and index included. Headers and
surplus packets came to about a fifth on the link bed, so data, lists of chunks and index pages have about 1.12 between
them. The first design took chunks of about 8 KB, cut from the stream without regard to files.

## How it was measured

`update-cost OLD NEW` (`bench/updates`) runs the real publisher and reuse engine, and counts the whole symbols that a
peer still needs. The inputs:

- **one file** and **2,000 files**: 400 MB of random bytes, with 20 MB of overwrites and insertions of 128 KB on average.
  In the folder, a fifth of the new bytes are new files, and 100 files are moved.
- **kernel**: Debian's `linux-source-6.1`, 6.1.170-3 to 6.1.176-1, unpacked: 1.30 GB in 78,613 files, of which 1,322 differ.

| Chunks | One file | 2,000 files | Kernel update | Kernel, whole and packed | Commit |
|---|---|---|---|---|---|
| 16 KB | 1.225 | 1.473 | 12.4 MB | 291 MB | constants only |
| 8 KB | 1.129 | 1.254 | 9.9 MB | 317 MB | `2817604` |
| 4 KB | 1.090 | 1.176 | 9.4 MB | 356 MB | constants only |
| 2 KB | 1.089 | 1.150 | 10.7 MB | 413 MB | constants only |
| 4 KB, 8-byte hashes in place of 12 | 1.085 | 1.168 | 8.7 MB | 356 MB | `7b44292` |
| the same, ending where files end | 1.085 | **1.082** | **8.6 MB** | 360 MB | `b0b26ca` |

## What was chosen

4 KB. Below that, the lists grow as fast as the data shrinks, and compression suffers. It costs a first delivery of
compressible content 12% against 8 KB.

The wrong guess was that file boundaries hardly matter, since content-defined cuts fall back into step anyway. They do,
but each moved file loses a chunk at each of three junctions, and a file of a chunk or two is lost whole. On the link
bed the folder delivered 1.35 times the new bytes without file boundaries, against 1.27 for one file. With them, and a later
swarm, both delivered 1.22. Two tiny files are
still not parted: each chunk costs 10 to 14 bytes in a list, and a zstd frame of its own.

Short hashes are safe because they only guide reuse. A false match fails the segment's SHA-256, and the segment is
fetched again without local chunks.

## Against rsync

On the kernel pair, with zstd at level 1 on both sides, counting both directions of rsync's connection:

| | Bytes |
|---|---|
| `rsync -a -z`, where every file's time differs between the releases | 16.2 MB |
| `rsync -rlc -z`, which skips equal files by checksum | 4.2 MB |
| Kestrel, before packet headers | 8.6 MB: 5.4 data, 2.2 lists of chunks, 1.0 index |
| Kestrel, received by a real peer at 30% loss | 10.0 MB |

So Kestrel needs 0.6 times what the usual command does, and 2.4 times what rsync's best does. rsync matches blocks from 700
bytes up, in a dialogue with each receiver. Kestrel's one signed index serves all peers. Edits this scattered touch 544 of
1,724 segments and nearly every index page. Smaller chunks did not help. A second level of hashes within changed chunks
might, at the price of another round trip, and was not tried.
