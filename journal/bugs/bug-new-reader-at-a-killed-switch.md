# A reader that comes at a switch, and a kill just after it

**Found by** a model that recorded fleets under faults.
A `mode=ro` connection got "database disk image is malformed" once. With the exchange delayed by 300 ms,
one read 296 rows of the old version and 104 of the new. Without the kill it read only the old.

**Cause.** A read lease stops no reader. One that opens a WAL database after the gate's last look is found by the look after the exchange, which
then moves back. A peer that is killed in those 50 ms does not, and the reader pairs the old file with the new file's log.

**Fix.** The heir now takes that look in the peer's place, and places stoppers for such a reader as it does for a writer. They stay until the reader has closed
the old file, and the pruner leaves that file where the peer can see it meanwhile.

**Test.** `test_a_reader_that_comes_as_the_peer_switches_and_is_killed_reads_one_version` in `tests/system/test_database_readers.py`, for a folder and for one file, each with and without
an edit that sends the old file to `_aside`. All four failed before.

**Cost.** After such a kill that reader gets errors, and so does every other connection until the reader has closed the file and the peer runs.

**What failed.** The heir first looked for readers twice, as it does for writers. In 1 of 8 runs of a withdrawal's test it left stoppers with no reader there, most likely
for a peer that had been started again in between. It now looks once, and only where another file has the name.

**Not taken.** A look just before the exchange would only narrow the gap, and is too slow to stand inside the barrier.

**Still open.** The heir can be killed too. Only stoppers that are on the disk beforehand outlast that, and
[that attempt](bug-01-rows-lost-across-a-switch.md#a-kill-in-the-exchange-and-databases-with-no-lease) was undone. `test_open_switch.py` shows it.
