# A packet log filled the disk

**Found by** a model testing saved progress. A model testing the core found the same on a broadcast, and after a
restart.

**How it showed.** A laptop with room for 1.4 bundles was stuck at 40% of a cast, with nothing decoded. A listener was
stuck after a restart, with no room for `packets.new`.

**Cause.** Only a broadcast's spooled packets were limited, so the log took the room that was reserved for the files.
Each start also had to copy the whole log. A stuck version decodes nothing, so the log never shrank.

**Fix.** `LogRoom` admits any packet only into room that nobody has reserved. Without room for a copy, the log is
written again in place, and compaction waits. A log that is in the way all the same is cut by what the files lack, with
a `discarded` event.

**Test.** `PacketLogs` in `tests/store/correction_test.cpp`.

**Cost.** A laptop with little room leaves packets for later.

**A wrong guess.** At first packets were also left out in silence on a disk that another program had filled, so nobody
heard of that. An existing test caught it.
