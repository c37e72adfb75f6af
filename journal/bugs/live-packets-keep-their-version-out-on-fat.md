# On FAT, a version's own packets could keep it out

**Found by** mixed seeds 58118 and 93071 of the fault suite. In the second, a log of 582 kB had about 250 kB of live packets, and 196 kB were free.

**Cause.** With no holes, a log gave room back only by a copy, and the copy did not fit.

**Fix.** `PacketLog::close_gaps` moves the last records into the places of dead ones, syncs, and cuts the file. That needs no room. A crash can leave a record there twice, so equal records count once.

**Tried and rejected.**
- To drop the packets gives up saved progress.
- To slide all records down would write the whole log again for every few segments.
- The best-fitting gap was often near the end, so the file shrank by 6% where 29% was dead. The first gap that fits is used.
- Counting equal records once only when loading made the totals fall after a restart.

**Left.** No record moves to before one that cancels others, so the dead room there still needs a copy.

**Tests.** `PacketLogs.OfMostSegmentsGiveTheirRoomOnADiskWithNoHoles` and `LoseAndGainNothingIfThePowerFailsWhileTheirRecordsMove`.
