# Compression

## The problem

Supply records and software shrink severalfold, and links are the limit. But a holder serves from the plain files in
place, a peer reuses plain chunks of older versions, and no holder may serve bytes that fail the signed hash.

## Options

`zstd -b` (1.5.4) on the 1.30 GB of files in Debian's `linux-source-6.1` 6.1.176-1, one core of a busy AMD EPYC:

| Unit | Level | Ratio | Pack | Unpack |
|---|---|---|---|---|
| a segment, 720 KiB | 1 | 5.66 | 359 MB/s | 1,066 MB/s |
| a segment | 3 | 6.17 | 275 MB/s | 977 MB/s |
| 8 KiB | 1 | 4.14 | 270 MB/s | 707 MB/s |
| 4 KiB | 1 | 3.70 | 226 MB/s | 592 MB/s |
| 4 KiB | 3 | 3.80 | 191 MB/s | 460 MB/s |

With `update-cost`, from 6.1.170-3, at commit `7b44292`:

| | First delivery | Update |
|---|---|---|
| no compression | 1,299 MB | 14.8 MB |
| a frame for each chunk, level 1 | 357 MB | 8.7 MB |
| a frame for each segment, level 1 (not built: from the ratio above) | 230 MB | about 72 MB |

## What was chosen

A frame for each chunk, at level 1. One frame for a segment is a third smaller at first, but a peer with 99% of a
segment's plain bytes knows none of its packed bytes, so it would fetch all 544 changed segments. With a frame for each
chunk, the peer packs its own chunks and so knows those parts of the blob. Level 3 gains 3% for 16% of the speed.

A holder packs 226 MB/s of plain bytes on one core, which fills 490 Mbit/s of link. Packing loses only where a holder
packs more slowly than its link carries plain bytes: 37 MB/s at 300 Mbit/s. Segments that would save under a sixteenth
travel as they are and cost holders nothing.

Keeping packed copies on every peer would save that processor time, but cost disk and a second write of each byte.

## When zstd differs

zstd does not promise the same bytes across releases. So the index has both hashes of a packed segment. Completion and
`verify` use the plain one, and never depend on zstd's choices. A holder checks each blob that it makes before serving
it. The index names the publisher's release, and a peer with another one tries packing each segment on arrival, and keeps
the blob if the result differs. The gap that remains: a publisher that upgrades to such a zstd must publish again.
