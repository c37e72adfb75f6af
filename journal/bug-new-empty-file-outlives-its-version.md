# A reader of an empty file, or a program of an earlier version's, deleted a new database's log

**Found by** a model testing the [fix before](bug-new-early-program-deletes-the-log.md). SQLite deletes a `-wal` that it finds by the path of an empty file, and a writer
that then died lost its row.

| How it showed | Cause | Fix |
|---|---|---|
| A `mode=ro` connection had an empty file, and the next version made that a database | Readers counted only where the old file had a log | They count too where an empty file gives way to a database |
| A program made an empty file, and its database came two versions later | The gate looked only at the installed tree | It looks for each arriving database's path in the replaced trees too. The pruner leaves an empty file there while it has a reader, as it did for a writer |
| A program made the file between the gate's approach and the move | The last look at the installed tree did not ask what arrives | It does |

**Tests.** The last three of `tests/system/test_early_programs.py`. All nine cases failed before.

**Cost.** The arriving tree is now always searched for databases, which is one more `stat` for each file. A program that reads an empty file keeps that file in its replaced tree.

**Still open.** If no version has the database, and a second program makes it after an update, the first still deletes its log. Nothing tells the first one's file
from a lock file, and waiting for those would hold up updates for good. `test_open_empty_files.py` shows it. A reader is not seen in a replaced tree where the peer gets no lease.
