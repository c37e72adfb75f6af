# BLAKE3 for segments

**Problem.** The hash was the largest single stage of a laptop on `weak`: 0.87 of 7.56 ms for each MB, on a processor that has SHA instructions. Most
laptops from before 2019 have none. We had kept SHA-256 because Debian 12 has no BLAKE3 library. But `librust-blake3-dev` carries the authors' own C and
assembly, which the build now compiles as it is. Its 28 packages are only source, and bring no Rust compiler.

| Warm, on one Emerald Rapids core with features masked, in ms for each MB | 2 MiB | 3,900 bytes |
|---|--:|--:|
| SHA-256 with SHA instructions | 0.74 | 0.96 |
| SHA-256 without | 2.92 | 3.08 |
| BLAKE3 with AVX-512 | 0.18 | 0.88 |
| With AVX2 | 0.33 | 1.09 |
| With SSE4.1 | 0.65 | 1.17 |
| With SSE2 | 0.75 | 1.47 |

In a running peer it takes 0.2 with AVX-512 and 0.43 with AVX2. BLAKE3 is fast only over many kilobytes at once, so chunks and pages keep SHA-256.

| Where the hash is named | Verdict |
|---|---|
| Nowhere: try one and then the other | Every old version would pay for both, and two references to the same bytes could not be told to differ in kind |
| In the head | The content hash would not cover it, and `promote` and `rollback` would have to carry it over |
| At the start of the listing | Chosen. Earlier releases already refuse a new head for its longer symbols |

**A bundle keeps its hash for good.** Peers, the publisher's memo and its snapshot all find unchanged segments by their hashes. A change of hash would make one
update fetch every list of chunks, and more than 15 GB would not be reused at all. So a later version takes the hash of the one before, and a rollback that of
the version it restores. To move a bundle over, publish it under a new name. Files of a bundle with the other hash are still reused, by their names and sizes.

**Fingerprints stay.** Hashing again at each read-back and each read for a child would cost about the same as fingerprints with AVX2, by the figures above. But it would
cost 0.8 ms more on SSE2, and up to 4 more for a bundle with SHA-256.
