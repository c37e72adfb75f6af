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

## What a tester of this fix found

The first four came with the fix. The tests are in `test_empty_readers.py`, and those of the mended cases all failed before.

| How it showed | Cause | Fix |
|---|---|---|
| On an overlay, pruning 3,000 empty files took over 40 s | Each was asked through a barrier, whose end drops the table of processes | One write lease asks, and no barrier |
| An update that fits was called too large, for a moment | Room counted as made only if a whole tree went | More free bytes count too |
| The old database went to `_aside` with the new one's log | An empty file with a reader kept its tree from counting as closed | Such a reader begins no log, so it does not |
| A signed link that is spelled like a stopper is removed at each install | The gate clears stale stoppers, and does not know the index | **Open.** No fix was built. The clearing stays, since it ends a `complete` for an unreadable database |
| A reader inside a transaction was overlooked, and a row was lost | A lock was taken to mean that the reader has its log | Not on an empty file |
| So was one whose file went to `_aside` inside a user's folder | Only the folder's own path was asked | **Open.** Asking every file beneath it was undone. Its tester showed that one `tail -f` then hid a user's whole folder under `.kestrel`, where it could be removed on the log's advice, and that a large one took 45% of a core. A repair is enough to move the folder, so the very next version can then lose rows |
| So is a program that makes the file between the gate's last look and the exchange | Nothing can bar a file that is not there | **Open.** No fix was tried. It needs a look after the move, and one more way to undo it |
