# A box with a slow disk spoilt a small camp's cast

**Found by** a model testing weak machines. A wired box with a disk of 6 MB/s gave the job to one of two lossy laptops, and they still took up to 152 s. Their link allows 61.

**Cause.** The cast went by the better half of its members, which was the lossless box, so each pass was 30% short. And whenever a cache had emptied the box's queue, it asked for all that it had missed.
That took the channel from the gateway's fetch, and the box dropped as much again.

**Fix.** A member that hears better than the rest, and yet is behind them, does not count for the loss. One whose disk has lately been behind asks a fetching caster for nothing old, until the cast pauses.
On real processes the laptops then took 71 to 75 s in four runs, and 96 s in one beside four other scripts.

**Tests.** `Crowd.GoesByItsBetterHalfUnlessThatCannotKeepUp` and `Member.WhoseDiskCannotTakeAllThatIsNew...`.

**A wrong guess.** The simulator would show it. Its disks have no cache, so it gave 71 s before and after. The two parts were not timed apart.
