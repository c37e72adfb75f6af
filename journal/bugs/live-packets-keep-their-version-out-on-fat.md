# On FAT, a version's own packets can keep it out (open)

**Found by** mixed seed 58118 of the fault suite. A version of 209 kB had 208 kB free, beside its own packet log of 123 kB.

**Cause.** With no holes, a log gives room back only by a copy. `Stager::count_on_log` counts on that only if the copy fits beside all the segments that have packets. With packets of most segments it does not, though the version would fit with no log at all.

**Fix.** None yet. Dropping the packets would give up saved progress.

**Test.** `PacketLogs.OfMostSegmentsDoNotYetGiveTheirRoomOnADiskWithNoHoles`, which is expected to fail.
