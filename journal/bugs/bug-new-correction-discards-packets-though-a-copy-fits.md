# A correction discarded saved packets though a copy of them fitted

**Found by** the fault suite, on mixed seed 31336.

**How it showed.** A laptop announced the loss of 112 kB of a version's saved packets when its correction came. Its log took 175 kB, and could have grown
by 769 kB.

**Cause.** `PacketHeir` judged by what the new log might ever need. It moved the packets unless the disk could take all that the version lacked, or eight
times the old log. That was the second such forecast, after [seed 82](../design/store/room-for-both-logs.md) had broken the first.

**Fix.** Both forecasts are gone. Packets are copied whenever the copy fits. A replaced version's log then stays until the new log lacks room, and goes only
if it frees enough.

**Test.** `Corrections.LeaveThePacketsUntilTheirOwnNeedTheRoom` and `MixedSeeds.KeepThePacketsOfAReplacedVersionAndUncountItsFile`. No test covers the same step
for a broadcast's packets, which counts only on a disk with over 128 MB free.

**Cost.** A packet that is refused for room costs one more `stat` for each unfinished version.

**What the seed still shows.** It first ran on until three listeners never finished. It cuts their first uplink for good, and that is the only way by which the
simulated broadcast reaches them. With that cut left out, the seed passed.

Since 013c83b3 changed its timing, it has shown [another bug](bug-a-file-that-was-taken-over-still-counted.md).
