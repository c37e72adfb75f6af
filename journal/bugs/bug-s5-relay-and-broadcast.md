# Bug S5: a relay passed on nothing of a broadcast

**Found by** a model testing delivery. The box heard seven copies, and the laptop behind it had nothing.

**Cause.** A relay ordered only what a connected neighbour offered, and threw spooled packets away.

**Fix.** A broadcast counts as an offer of every segment. The relay collects as many as its memory holds, and spools nothing.

**Cost.** A bundle takes a pass for each 64 MB. A broadcast sends a little of every segment in turn, so a box cannot do better without a disk.

**Test.** `Broadcast.IsPassedOnByARelayWithLessMemoryThanTheBundle`. The script's laptop finishes when the box has heard 1.4 copies.

**What failed.** A model testing the fix found that a large bundle took all the memory, so that a small one missed its pass. Orders on a broadcast now
give way to a version that has less of it (`Broadcast.OfALargeBundleLeavesARelayRoomForASmallOne`).
