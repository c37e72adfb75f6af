# A gateway with a slow disk or processor kept its job

**Found by** a model testing weak machines, and in the full-size run. A wired box that wrote 6 MB/s doubled its camp's time.

**Cause.** The election knew nothing of disks and processors, and members on a cast did not stand. Once the job had moved, the slow machine also asked the cast for far more than its disk could take, which cost a third of the channel.

**Fix.** [A gateway that lags gives way](../design/swarm/a-gateway-that-lags.md), which also lists what failed. A member asks for no new segments while its disk's queue is half full.

**Test.** `LaggingGateway.*`.

**What is left.** The script that showed it passed in 4 runs of 13, at 80 to 86 s. The other nine took 106 to 133 s, on a busy machine, and include all five of the last build. In the two of those that were traced, the job moved at about 14 s and stayed moved,
and the new gateway fetched at its full rate. But its cast sent only as much as it fetched, so the one other laptop, which loses 30%, fell behind. The likely cause is that a cast goes by the better half of its members,
which here is the wired box that takes next to nothing. A member whose disk is behind should not count for the cast's loss. That was not tried.
