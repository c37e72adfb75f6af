# Patches

## The problem

The transport is within about a tenth of the links' limit, so only fewer bytes could make an update much faster. Chunks of 4 KB
miss most of what two versions share: a rebuilt program has moved addresses in every chunk, and one edit changes all the rest of a
deflated tile. 40a4da1 fetched 33 MB for a fix to LibreOffice that bsdiff says in 2.3.

A patch is independent records of about 1 MB each. One delta of the whole version saved only 3% more in a prototype, took hundreds of MB
to apply, and would be lost whole to one damaged block.

## The pairs

`bench/patches/gather` has them. Seven real pairs and seven built ones were used to choose the codings. Thirteen more real ones were
only measured. No real pair of tile sets or map extracts was found in Debian, npm or conda-forge. The built maps are 20 shifted copies
of a real map of central Helsinki, with 0.5% of each taken back.

## What each coding gains by itself

`patch-cost OLD NEW LEVEL WITHOUT`, in MB, with the table and the whole of any segment that the patch leaves out. The two rows that fix one way
of mending needed an edit to the source. Each is one run at 025a61c, before [transcripts](patch-transcripts.md), and the sizes are deterministic.

| | LibreOffice | Python | PostgreSQL | Java zip | Time zones | Places | SQLite | PMTiles | PBF |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| All, at level 9 | 2.42 | 3.15 | 4.50 | 2.01 | 0.365 | 0.029 | 0.561 | 0.658 | 1.37 |
| No runs: only zstd with a prefix | 8.16 | 9.41 | 5.54 | 2.12 | 0.542 | 0.030 | 0.602 | 1.43 | 1.65 |
| Only runs | 2.42 | 3.15 | 4.57 | 2.01 | 0.365 | 0.031 | 0.581 | 0.658 | 1.38 |
| Mending only by difference, as bsdiff does | 2.95 | 3.67 | 4.62 | 2.01 | 0.365 | 0.029 | 0.562 | 0.658 | 1.37 |
| Mending only by replacement | 7.15 | 7.19 | 5.41 | 2.05 | 0.443 | 0.029 | 0.567 | 0.952 | 1.46 |
| Not looking inside deflate | 2.42 | 3.15 | 4.78 | 2.71 | 0.365 | 0.029 | 0.561 | 28.0 | 13.3 |
| Level 3 | 2.54 | 3.38 | 4.70 | 2.01 | 0.367 | 0.031 | 0.595 | 0.663 | 1.44 |
| Level 19 | 2.34 | 2.94 | 4.22 | 2.00 | 0.365 | 0.027 | 0.547 | 0.654 | 1.29 |
| Core-seconds at level 9, on a loaded machine | 10.5 | 13.7 | 8.7 | 8.8 | 6.0 | 0.5 | 4.4 | 17.5 | 7.8 |
| The same at level 19 | 16.1 | 43.4 | 34.7 | 12.9 | 15.6 | 1.6 | 36.8 | 25.6 | 25.4 |

The carry is what beats bsdiff on programs. Adding 0x8080 to an address gives different bytewise differences, depending on whether a
byte overflows. With signed digits and a carry it always gives the same ones. Level 19 gains up to 7% for up to eight times the work. Small changes
had it at first, but it held their version back for a second, so it went.

These changed little, on eight pairs: a dictionary of 6 MB for 3 (under 3%), taking pages with one vote (under 3%), windows that are
three times as common (under 3%), and scoring an agreeing byte 1.5 for 1 (under 3%). Asking a new shift to mend 6 bytes for 9 gained 16% on the
GeoPackage and lost 3% on Python, and 14 lost up to 8%. Choosing that for each block would double the work, and was not built.

The aligner uses two hash tables, where bsdiff has a suffix array, so that it needs no further library. Building them and zstd's own
table took half of the time on 400 MB with 5% of random edits. Now long equal stretches are found first and left out of the tables,
and fresh bytes that do not shrink are not compressed against the dictionary: 10.9 core-seconds became 6.0. Segments grew longer between those
two runs, which gave the second more bytes to code.

## Inside deflate

Members that are the same in both versions stay closed, so that a laptop deflates only what changed. The base's changed members are
inflated as they are read, and a long one is entered at one of at most 256 copies of zlib's state. That needs no scratch file. A record
ends only where a member does, so records do not line up with segments, and the applier keeps a few unfinished ones. At first the eight
bytes after a gzip member were "noise that resembles nothing", were left out, and cost a whole segment: as much as the rest of the patch.

## What a record is worth

A record stays only if it costs less than its segments would. The maker looks only at what the new version has dropped, so it took a
copy of an unchanged file, or a second copy of a new one, for new bytes. `publish` now caps each segment's price with what it knows of
all the chunks.

## What a laptop received

`bench/patches/run`, in kB with headers, one run each on a busy machine. The laptop starts once the patch is ready.

| Tuned on | 40a4da1 | Patched | Gain |
|---|--:|--:|--:|
| LibreOffice | 33,429 | 1,922 | 17.4 |
| Python | 34,517 | 3,420 | 10.1 |
| PostgreSQL | 23,091 | 4,811 | 4.8 |
| Firefox | 142,584 | 75,791 | 1.9 |
| Java zip | 41,375 | 256 | 161.4 |
| Time zones | 8,043 | 425 | 18.9 |
| Places | 733 | 52 | 14.0 |
| Geometric mean | | | **13.1** |

| Not tuned on | Best of bsdiff, xdelta3 and zstd | Patch | Received | Over the best |
|---|--:|--:|--:|--:|
| OpenSSL | 494 | 187 | 215 | 0.43 |
| tzdata | 99 | 16 | 44 | 0.44 |
| Samba | 588 | 436 | 477 | 0.81 |
| PHP | 470 | 375 | 414 | 0.88 |
| Node.js | 678 | 576 | 626 | 0.92 |
| MariaDB | 2,464 | 2,194 | 2,358 | 0.96 |
| Java runtime | 3,746 | 3,537 | 3,749 | 1.00 |
| GDAL | 1,659 | 1,743 | 1,863 | 1.12 |
| Ghostscript | 86 | 73 | 100 | 1.16 |
| Web features | 112 | 119 | 147 | 1.31 |
| Git | 99 | 122 | 161 | 1.63 |
| Browser data | 173 | 246 | 288 | 1.66 |
| TypeScript | 0.5 | 1.4 | 29 | 57.54 |

The geometric mean is **1.31**, for a target of 1.25, or 0.95 without TypeScript. Of that pair's 29 kB, 14 are pages of the version's
index, which travel whole. Most of the rest seems to be surplus packets on a new link. A patch that supplied those pages would cure
this. It was not built, since a laptop plans its patch from the index.
