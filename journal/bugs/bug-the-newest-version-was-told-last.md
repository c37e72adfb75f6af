# In a fleet with many bundles, the urgent one was told last

**Found by** models testing crowds and old fleets. Beside 40 bundles, 44 of 100 laptops lacked an urgent 100 kB after 15 minutes. Beside ten that had patches, an update of 37 kB cost 12 MB.

**Cause.** Each new neighbour was told of the oldest version first, and its turn ended before the newest. With over two patches owed in all, they came after every version.

**Fix.** Versions go in one order, in the greeting too: what either side lacks, then the most urgent, then the latest opened. A head's note says whether its sender lacks it, since a restarted holder
cannot tell which of its versions is new. Each bundle's patch goes just before that bundle.

**Result.** Single runs on busy cores: all 100 had it after 23 s where they reach only the hub, and after 10 s where they reach each other. The update cost 70 kB.

**Not chosen.** Putting first whatever the neighbour has named needs no new flag. But it names its old bundles as fast as the holder can answer, and the urgent one would never get its turn.

**What stands.** Every new neighbour is still told of everything in the end, and a restarted laptop still rations itself like a source.

**Test.** `Announcing.TellsANewNeighbourFirstWhatItLacksThenTheUrgentThenTheNewest`.
