# A read-only connection could read a mix of two versions

**Found by** a model that followed a lead of one testing users' programs. Release 087e4df has it too.

**How it showed.** A `mode=ro` connection to a database in WAL mode was opened, and first read after an update. Once a program wrote to the new
version, one query gave rows of both, and `integrity_check` said `ok`. No row was lost.

**Cause.** The connection had the old file, but found its `-wal` and `-shm` by the path. The gate waited only for writers, since a read lease does not show a reader.

**Fix.** A connection that has its log keeps a lock on the database, and is in no danger. The gate waits for any other reader, if the installed version has a
write-ahead log. A write lease shows whether anybody has the file open. If somebody also holds a lock, the process table tells the readers apart. The gate
asks again after the move, and moves back for a reader that has come meanwhile.

**Tests.** `tests/system/test_database_readers.py`. All that hold an update failed before.

**Cost.** A connection with `immutable=1` takes no lock, so it holds up the update of a database in WAL mode until it is closed. So does any other program that keeps the file open.

**What would not do.** Waiting for every reader would let any viewer stop updates. At first the gate also waited for the reader of a rollback database whose successor is in WAL mode.
Such a reader keeps no lock between queries, so a model testing the store saw one hold the update for as long as it ran. That was undone: any open viewer
caused the stall, while a mix also needs a program that writes to the new version. Emptying the old file makes SQLite delete the new one's log.

For a hidden reader, the gate was made to wait whenever the file had another handle and some process could not be examined. That cured its test, and was taken back:
a lone viewer that had its log then held the update for good, even under root, and `test_a_reader_and_a_writer_of_another_file_hold_nothing_up` failed. A lease shows
that there are other handles and not how many, so the gate cannot tell that viewer from a viewer and a hidden reader.

**Left.** The gate lets that reader of a rollback database pass, and misses a reader whose process it may not examine, if another reader holds a lock or there is no lease. `test_open_switch.py` shows both. By reading, it also misses
the reader of a rollback database whose successor a program later turns to WAL mode.
