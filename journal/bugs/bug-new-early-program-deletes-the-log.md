# A program that came before its database deleted other programs' log

**Found by** a model that recorded fleets under faults. A viewer connected before the first version, so SQLite made it an empty file. A database in WAL mode
was installed over that. The viewer's next query found a `-wal` beside an empty file and deleted it, and a writer that then died lost its row.

**Cause.** An empty file counted as a database only by a name like `.db`.

**Fix.** It also counts if the new version has a database at its path. The switch then waits for its program, as for any other.

**Not taken.** Waiting for every empty file with a writer would let a lock file or a new log hold up updates.

**Cost.** If the installed tree has an empty file, the new tree is searched for databases before the switch.

**Test.** `tests/system/test_early_programs.py`. Both cases of the first test failed before, and the finder's script passes.
