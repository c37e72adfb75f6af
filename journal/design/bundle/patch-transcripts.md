# Patching what another deflater made

## The problem

A patch compared deflate streams inflated, and the laptop deflated them again with zlib. That works only for streams that zlib made.
With zlib-ng, libdeflate or Go, the same tiles cost 28 MB in place of 0.66. So a new build machine could silently end the gain. It also
left out npm's archives, the `gzip` command, and part of the Java zip.

## Options

| Option | Why, or why not |
|---|---|
| Ship more deflaters | Each release of each may choose differently, and Go's is no C library. Not built |
| Undo only the Huffman codes, and compare literals, lengths and distances | Quick. But an insertion changes the distance of every match that reaches across it, and new content cannot be found in the old |
| **Transcripts: the inflated text, and apart from it notes of the deflater's choices** | The text patches as well as with zlib. A match is noted by its rank among the earlier occurrences of its bytes, which an insertion hardly ever changes |

`patch-cost`, in kB with the index. The tiles are the built map's, compressed again with each library at its default level. The middle
column came from a few changed lines in `transcriber.cpp`, which gave sizes but could not be applied, and were not committed.

| Pair | zlib only | Huffman codes only | Transcripts |
|---|--:|--:|--:|
| Tiles, zlib-ng | 28,085 | 2,014 | 999 |
| Tiles, libdeflate | 27,510 | 2,242 | 1,194 |
| Tiles, Go | 27,890 | 1,761 | 938 |
| CSV, the `gzip` command (155 from zlib) | 10,891 | 945 | 396 |
| Places, npm's own archive | 3,139 | 152 | 82 |
| TypeScript, npm's own archive | 3,952 | 14 | 19 |
| Java zip | 2,013 | 862 | 239 |

Transcripts halve the bytes on most pairs, for about twice the publisher's time. On a thin link the bytes count for more.

## What it costs

A laptop takes 7 to 10 core-seconds for these tiles, against 3.5 to 5 for zlib's, on a loaded server core. Ranking was expected to be
the cost. It was a ninth, and half went on decoding and on the hash chains, since the base's members are opened again for every block that
draws on them. Copying matches 16 bytes at a time, and tables of 16 bits, together took 10.4 s to between 7.2 and 8.8.

zlib's own streams keep the old way, which needs no notes: 662 kB against about 1,000.
