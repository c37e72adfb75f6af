# The search for secrets took quadratic time

**Found by** a model testing `publish`, which took 49 s on a raster of small zlib tiles. That raster was not kept, so we made our own.

**Cause.** A start that does not come to a proper end is followed by a try at the next start. Pixels of one colour, such as `78 5e 52`, are each the
start of a zlib stream that never breaks, so each was decoded to the end of its area. Lines of base64 with no padding were decoded again from each
line. Such files took very long, or were refused as unpacking to too much. Apart from that, `memmem` is slow on a run of one letter.

**Fix.** Bytes that repeat themselves within 16 are no start. In one run of base64, only the first start of each of the four alignments is decoded. `memmem`
runs only on text that has eight letters of a secret. One dry run each, on a busy machine:

| File | Before | After |
|---|---|---|
| 100 tiles of that colour | over 20 s | 0.3 s, and 2.2 s for 1,000 |
| 100 tiles of the 16-bit height 376, which is `78 01` | refused | 0.1 s |
| 120 kB of `H4sI` | over 40 s | under 0.1 s |
| 10,000 tiles of one letter, 2.6 GB unpacked | over 40 s | 15 s, and 2.1 s for 1,000 |
| 10,000 blank tiles, 2.6 GB unpacked | 16 s | 15 s |

So the time follows the unpacked size, at about 5 s for each GB of one file, of which zlib takes nearly half. 087e4df unpacked nothing.

**Tests.** `test_a_raster_whose_pixels_look_like_zlib_streams_is_signed` and `test_lines_of_base64_are_not_decoded_again_from_each_line` failed before.
Two new forms show that a copy behind such data is still found.
