# Corrections and urgent bundles on a tight disk

## A forerunner's segment stays until its successor is durable

**The problem.** A laptop with room for 1.3 copies had 9.4 of 24 MB. A correction changed one byte in every 60 kB. No segment was the same, so
the forerunner counted as useless and was deleted, and the laptop fetched everything. With room for three copies the same correction reused most chunks.
A model's recorded test of the real program found it.

**The cause** was that "of use" meant "has the same hash", while reuse goes by chunks.

| Option | Verdict |
|---|---|
| Fetch all lists of chunks first, and keep exactly the segments that they name | Not built. It is exact, but the room is reckoned before any list has come, and lists can be unobtainable |
| Keep the forerunner until the disk is full | Not built. The download would have no reservation, and the end would still discard what is left |
| Fetch the segments that have a forerunner first | Not built. A cast chooses the order, and the laptop cannot |
| **Pair each old segment with the new one that lies at its middle in the same file** | Chosen |

An old segment goes once its successor is durable, just as one with an equal does. Each new segment stands for at most about its own size of old ones, so
the kept bytes never exceed the missing ones by much, in whatever order those arrive. The case that cleared a forerunner after the last whole copy is deleted.

In one run of the test above, the laptop had 8.5 MB, and then received 17.3 MB in place of over 24.

FAT, exFAT and NTFS free only whole files. There a file that cannot be there twice is taken over, even with no equal segment, and each segment looks for its chunks in its own place.

**What it does not reach.** After a large insertion together with scattered changes, the pairs are off by the shift, and some chunks go too early.

**What failed.** A file with gaps, as NTFS has them, at first reused nothing: the room of its stale bytes was counted as still needed. The peer now reads both ends of each
missing segment's place once, and counts it as taken if neither is zeros. That needs no record, so it also holds after a restart.

## A late correction is taken at once if it fits only in the mistake's place

**The problem.** A laptop that had most of a version installed it first. An installed version cannot give up its room, so the correction then never fitted.

| Option | Verdict |
|---|---|
| Fetch the correction's index before choosing | Not built. Two versions of a bundle would be fetched at once, and the old one would wait at its end for an index that may have no holder |
| Always take a correction at once | It would undo the rule that no pace of versions starves a laptop |
| **Go by the sizes in the heads** | Chosen |

Only the index tells whether hard links would make the correction fit after all. But if they would, the two versions share those files, and changing over
costs next to nothing, since the forerunner hands them on. So the guess that nothing is shared is cheap when it is wrong.

A target gives way only if it has saved more than the last one that did, since a version was last whole. So it cannot go on for ever. The price is that a second
correction, which comes before the first has passed that mark, can still meet the old stall.

## An urgent bundle keeps its room

It used to give the room back to the bundle that it had displaced, after 20 seconds if it had not begun, and otherwise after ten minutes without a gain. It then did not
fit when its source returned. Both timers are deleted, with the list of versions that had yielded: 9 lines. After a restart, a begun bundle
now also keeps its room from a less urgent one that has begun too. An urgent bundle that never comes holds its room until it is withdrawn or replaced.
