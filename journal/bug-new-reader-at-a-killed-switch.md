# A reader that comes at a switch, and a kill just after it (open)

**Found by** a model that recorded fleets under faults.
A `mode=ro` connection got "database disk image is malformed" once. With the exchange delayed by 300 ms,
one read 296 rows of the old version and 104 of the new. Without the kill it read only the old.

**Cause.** A read lease stops no reader. One that opens a WAL database after the gate's last look is found by the look after the exchange, which
then moves back. A peer that is killed in those 50 ms does not, and the reader pairs the old file with the new file's log.

**Not fixed.** No change was tried. A look just before the exchange would only narrow the gap, and it is too slow to stand inside the barrier.

**Test.** `test_a_reader_that_comes_as_the_peer_switches_and_is_killed_reads_one_version` in `tests/system/test_open_databases.py`.
