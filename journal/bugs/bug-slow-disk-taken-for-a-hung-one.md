# A slow disk was taken for a hung one

**Found by** `SlowDisk` in `tests/sim/persistence_test.cpp`. From a source that reads 0.3 MB/s, a peer decoded 13.6 MB in 100 s, and must
decode 18.

**Cause.** A parent said that it was reading for only 5 s after its disk last gave a blob. Segments now reach 2.8 MB, which take 9 s at that
speed. So the child gave up, and the read was wasted. The disk also stood idle while each segment was sent, since the child asked for one
at a time.

**Fix.** There are three steps. Each acts only once a parent has said that it waits for its disk. The table gives the share of the disk's
speed that a peer decoded, where the test needs 60%. The seeds are 1 to 12.

| Step | One peer, 0.3 MB/s | Eight peers, 0.6 MB/s |
|---|---|---|
| A disk counts as hung after 15 s | 57 to 72% | 24 to 85% |
| A child that has waited 1 s for the disk makes a second request, which the parent reads for at once | 47 to 91% | 79 to 87% |
| A parent's word that it is reading holds for 5 s instead of 2, since it is not repeated while a blob is sent | 68 to 93% | 79 to 87% |

Seeds 13 to 24, which played no part in the work, give 85 to 95% with one peer.

**Cost.** A child waits 10 s longer on a hung share before it asks for other bundles, and 3 s longer on a parent that dies while it reads.

**Still open.** Under about 0.2 MB/s, the largest segments are again given up. Reads of ended requests are still not cancelled.
