# The index, format 1 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

The index lists a version's files and segments. The files, laid end to end in the order of the list, form one byte
stream. Segments tile that stream. Code: `src/bundle`. Varints are LEB128, and other integers little-endian.

## Pages

The index travels as a tree of pages of at most 65,536 bytes. The head names the top page by its SHA-256 and
length, and each branch names its children the same way. A page is a format byte (1), a kind byte, and its content:

| Kind | Content |
|---|---|
| 0, leaf | a part of the listing |
| 1, packed leaf | the same as zstd frames, at most 256 KiB when unpacked |
| 2, branch | for each child, a 32-byte hash and a varint length |

The leaves, in order, make up the listing. A listing that fits one page is one page: that is so for a single
incompressible file of 512 MiB. Otherwise it is cut by content into leaves of about 16 KB, so a new version shares most
pages with the last. 12 GB in 100,000 files takes two levels, and 1,000,000 files three.

## The listing

| Field | Encoding |
|---|---|
| segment target | varint: the size in bytes that segments were cut to |
| packer | varint: zstd's version number, or 0 if no segment is packed |
| entries | a varint count, then each entry |
| segments | as many as the head says |

Entries are in depth-first order, and the names in each folder in byte order. The first is the top, with no name: a
folder, or the one file that is the whole bundle.

| Entry field | Encoding |
|---|---|
| kind | 1 byte: 0 folder, 1 file, 2 symbolic link, 3 executable file |
| depth | varint: 0 for the top. The parent is the latest entry one level up |
| name | a varint count of bytes shared with the previous name, then a varint length and the rest |
| size | files only: varint |
| target | links only: varint length, bytes |

| Segment field | Encoding |
|---|---|
| plain | varint length and SHA-256 of its bytes in the stream |
| blob | varint 0 if it travels as it is. Otherwise the packed length, which is shorter, and its SHA-256 |
| list of chunks | varint length, and the first 12 bytes of its SHA-256 |
| slice checks | only if it has bytes of several files: for each, the low 16 bits of those bytes' XXH3-64 |

Slice checks prove nothing. When a segment fails its hash, they tell which of its files to name, on a machine that
lacks [its own hashes](../store/state-folder-in-0.3.1.md#slices) of them.

## Chunks and packed blobs

Chunks are cut from each segment's start by a rolling hash: `h = 2h + G[byte]` modulo 2^64, which covers the last 64
bytes. `G[i]` is output `i + 1` of SplitMix64 from seed 0. A chunk ends at the first length above 1,024 where the top 13
bits of `h` are zero, or above 3,072 where the top 10 are, or at 16,384, or at the segment's end. It also ends between two files, unless both have at most
1,024 bytes in the segment. The mean is near 4 KB.

A packed blob is one zstd frame for each chunk, at level 1. The publisher packs a segment if that saves a sixteenth.

A segment's list of chunks is a blob of its own. Only updating peers fetch it, and any holder of the segment can compute
it. It is a format byte (1), and for each chunk:

| Field | Encoding |
|---|---|
| length | varint |
| hash | the first 8 bytes of its SHA-256 |
| frame | packed segments only: varint length, and the low 16 bits of its XXH3-64 |

Short hashes only guide reuse. A false match makes the segment fail its full hash, and it is then fetched whole.

Where segments end is the publisher's choice: at the rolling hash's cut with the lowest score between 0.6 and 1.4 times the
target. The target is about a 64th of the bundle, but at least 4 groups. Past 27 groups it is a 128th, and at most 45 (`segment_target` in
`src/bundle/build.cpp`). The last version's is kept while it is between an eighth and twice of that.

## Duplicates

If runs of the stream repeat earlier ones, the head names one more leaf, which lists them. It is no part of the content hash.
Each run is three varints: the distance from the end of the run before, its length, and how far back its source starts. The last
two are never 0. Code: `src/bundle/duplicates.cpp`.

The publisher finds runs by the hashes of chunks, in the first 8,388,608 chunks. It joins runs across edits of up to 32 KiB, and
lists the 2,000 that spare most. They are only hints: a segment that is made from them must pass its hash. Equal segments need no hint.

## Edits

The head of an update may name one more leaf, which makes all the other pages from the last version's. It is no part of the content hash.
It has two parts: one for the listing, and one for the list of duplicates. Each is the hash and varint length of the last version's top
page, or zeros if it had none, and then a frame of the new text, with the old text as its prefix. Code: `src/bundle/patch/index_edits.cpp`.

A peer that has the last index asks for this page first, and then only for the pages that did not come out with the right hash.
Other peers fetch it too, so that they can serve it. The publisher leaves it out if it would spare less than a packet, take over a
hundredth of the version or more than a page, or if a text is longer than 12 MiB.

## What is refused

A reader applies the same rules as the publisher, signed or not.

| Subject | Rule |
|---|---|
| names | 1 to 255 bytes, any but `/` and NUL, and not `.` or `..`. Strictly rising in each folder, so none repeats |
| parents | folders only, so no path goes through a link |
| links | relative, with `..` only at the start and never above the top. They may dangle or loop |
| paths and targets | 3,072 bytes |
| size | 4 TiB, 4,000,000 entries, 8,000,000 segments |
| pages | 4 levels, 262,144 pages and 1 GiB of listing, counting a page each time that it is named |

The rule for links is stricter than "the text stays inside". If `a/up` links to `..`, then `a/up/..` reads as `a` but
leads out of the bundle. A link that climbs only at its start climbs through real folders alone.

Owners, times, extended attributes and modes other than "executable" are not carried. Hard links arrive as copies.
