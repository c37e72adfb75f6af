# The lengths of segments show how far a correction has moved them

**Replaced** by [a rule that needs no landmarks](reuse-decides-what-an-old-tree-keeps.md).

**The problem.** On a tight disk, an old segment stays until the new one in its place is durable. After a large insertion that is the wrong one. If scattered changes also leave no segment equal,
the old one goes before its chunks are taken. That was known by reasoning, and `shifted_correction_test.cpp` then showed it. The discard was announced, but the disk did not force it.

**The rule.** Cuts depend on content, so small changes leave a segment about as long as it was. Three lengths in a row, in whole KiB, that each version has just once are a landmark.
An old segment's successor lies where the nearest landmark in its file says. A false landmark costs only a download, and the bound on the kept bytes is unchanged.

These are the bytes reused from 3 of 4 MB, on the simulated disk with room for 1.3 copies, in one run each. The shift is 600 kB, and there is a change every 30 kB.

| Correction | Before | Now | With room for both |
|---|---|---|---|
| Insertion, and changed bytes | 669,229 | 2,459,628 | 2,459,628 |
| Deletion, and changed bytes | 1,784,464 | 1,938,916 | 1,940,276 |
| Insertion, and 20 more bytes at each change | 433,642 | 2,485,195 | 2,485,195 |
| Insertion, and 2,000 more bytes at each change | 256,464 | 256,464 | 2,139,903 |

| Option | Verdict |
|---|---|
| Keep an old segment until all that it could have moved to is durable | Not built. In a random order nearly all stay to the end, and the disk fills |
| Pair by the lists of chunks | Not built. It alone would reach the last row, but the room is reckoned and first drained before any list has come |

**Still open.** The last row, where every segment's length changes by over a KiB, leaves no landmark. It has an expected failure. The discard is announced, and costs only a download.
