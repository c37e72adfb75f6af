# An idle writer that the peer could not see committed to the new version's log

**Found by** a model that checked a record of programs' requests against the promises.

**How it showed.** Another user's program kept its own rollback database open at the bundle's path. A version in WAL mode was installed, and a second program wrote to it.
The next row of the first was confirmed, and was in no database.

**Cause.** With no lease and no sight of that process, the gate let a rollback database go, since SQLite refuses to write a file that has moved. That is not so once a `-wal` lies at its path.
The stoppers for this case were lifted at once, because no writer could be seen.

**Fix.** The gate waits in doubt if either version has a write-ahead log, and no longer only if the old one has.

**Test.** `test_so_it_does_if_only_the_new_database_has_a_write_ahead_log` in `tests/system/test_open_databases.py`. Both cases failed before.

**Cost.** Where the peer can tell nothing, the update that turns a database to WAL mode waits until it has been moved away, as all later ones did already.

**Wrong guess.** The test first read the file's header in a loop. With no lease each open counts as a writer's, so the test itself held the update.
