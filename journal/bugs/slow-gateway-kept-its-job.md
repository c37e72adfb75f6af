# A gateway with a slow disk or processor kept its job

**Found by** a model testing weak machines, and in the full-size run. A wired box that wrote 6 MB/s doubled its camp's time.

**Cause.** The election knew nothing of disks and processors, and members on a cast did not stand. Once the job had moved, the slow machine also asked the cast for far more than its disk could take, which cost a third of the channel.

**Fix.** [A gateway that lags gives way](../design/swarm/a-gateway-that-lags.md), which also lists what failed. A member asks for no new segments while its disk's queue is half full.

**Test.** `LaggingGateway.*`.
