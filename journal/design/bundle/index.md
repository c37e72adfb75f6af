# The shape of the index

## The problem

A peer needs the index before any data, so each level costs a round trip, which is 600 ms by satellite. Yet an edit to
one file of 100,000 must not send the whole index again.

## What was chosen

The index is one listing, cut by content into leaves under a hash tree, and a listing that fits 64 KiB is a single page.
Cutting the bytes rather than the records lets names share prefixes across pages, with one parser for the whole.

| Bundle | Index | Levels |
|---|---|---|
| one file of 512 MiB | one page | 1 |
| 12 GB in 100,000 files | 2.1 MB | 2 |
| 1,000,000 files | | 3 |

After one line was added to one of the 100,000 files, a real peer received 67 KB in all. Its memory peaked at 64 MB.

A segment's record is about 49 bytes, because it commits to its list of chunks with 12 bytes of hash. With 32, a file
of 512 MiB would need a second level.

Entries name their parent by depth, and never by path. A path through a link, a `..` or a repeated name then cannot be
written down, or fails one comparison with the previous name. Memory is bounded by names, not by paths.

## What was added

With segment hashes alone, `verify` could only say that one of the files in a segment differs, and a segment can hold
hundreds. A SHA-256 for each file would add 3.2 MB to that 2.1 MB. Two bytes for each file's part of a shared segment
name the right file 65,535 times in 65,536, and prove nothing, which the segment's hash does already.

## Publishing speed

Reading and hashing ran on all cores from the start, but cutting ran on one, since each cut depends on the last (`b0b26ca`).
Cuts fall back into step, so now each 1 MiB lane is cut as if a chunk began there, and the true run joins each lane's cuts
where it meets one. The content hash is the same. 12 GB from memory took 16.3 s against 26.6 s, one run each, on a
machine so busy that only the direction is sure.
