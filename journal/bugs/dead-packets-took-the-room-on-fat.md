# On a disk with no holes, dead packets kept a version from finishing

**Found by** the fault suite, on mixed seeds 41032 and 28.

**How it showed.** A laptop with a tight FAT disk waited for 23 kB of room for good. Its packet log held about 85 kB of finished segments' packets.

**Cause.** A version that lacks room makes holes of those. Without holes it did nothing, and the log is copied only once half of it is dead.

**Fix.** It copies the live packets at once, if the copy fits. That was not enough: with other timings, seed 41032 lacked 25 kB beside 56 kB of live packets. So the version
also counts on their room, if the segments that have packets fit beside a copy of the log.

**Test.** `PacketLogs.GiveUpTheirDeadRecordsOnADiskWithNoHoles` and `OfAFewSegmentsGiveTheirRoomToTheRestOnADiskWithNoHoles`.

**Cost.** One more copy of the log. If live packets of most segments are in the way, the peer still asks for room, since it may not discard them.
