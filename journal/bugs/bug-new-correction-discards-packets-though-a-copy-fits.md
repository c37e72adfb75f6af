# A correction discarded saved packets though a copy of them fitted

**Found by** the fault suite, on mixed seed 31336.

**How it showed.** A laptop announced the loss of 112 kB of a version's saved packets when its correction came. Its log took 175 kB, and could have grown
by 769 kB.

**Cause.** `PacketHeir` judged by what the new log might ever need. It moved the packets unless the disk could take all that the version lacked, or eight
times the old log. That was the second such forecast, after [seed 82](../design/store/room-for-both-logs.md) had broken the first.

**Fix.** Both forecasts are gone. Packets are copied whenever the copy fits. A replaced version's log then stays until the new log lacks room, and goes only
if it frees enough.

**Test.** `Corrections.LeaveThePacketsUntilTheirOwnNeedTheRoom` and `MixedSeeds.KeepThePacketsOfAReplacedVersionButDoNotYetUncountItsFile`. No test covers the same step
for a broadcast's packets, which counts only on a disk with over 128 MB free.

**Cost.** A packet that is refused for room costs one more `stat` for each unfinished version.

**What the seed still shows.** It first ran on until three listeners never finished. It cuts their first uplink for good, and that is the only way by which the
simulated broadcast reaches them. With that cut left out, the seed passed.

Since 013c83b3 changed its timing, it stops sooner, at a bug that is still open and that its test expects. On FAT the correction takes over the first
version's file, and announces that loss. The peer then falls back, and the store reports 251,464 decoded bytes of which 16,580 can be read. By the code,
`Stager::take_over_files` leaves the old ledger as it was.
