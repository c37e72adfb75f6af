# A kill after the exchange left a reader's index to the new file

**Found by** a model testing bundles that are one SQLite database.

**How it showed.** A `mode=ro` connection had long made its first query. The peer was killed within 50 ms after an update's exchange. Once a program wrote the new version,
the reader returned 393 rows of the old one, 7 of the new one, and the row that had just been written.

**Cause.** The reader's `-wal` was empty, so it got no stopper. It and the `-shm` move only after the exchange, and neither the heir nor the next start moved them.

**Fix.** The heir removes both while its lease still keeps writers from the new file. The reader keeps its own handles on them.

**Test.** `test_a_kill_after_the_exchange_does_not_leave_a_reader_with_the_next_versions_log` in `tests/system/test_lone_logs.py` failed before.

**Not taken.** A stopper for an empty log: any reader leaves one, so connections would get errors in nearly every update. Removing them at the next start: nothing bars a
writer then, and one that had just opened the log would lose its rows.

**Still open.** The two stay if the heir is killed too. They also stay if a writer has come for the new file by then, since the heir does not tell one that waits from
one that is at work. `tests/system/test_open_lone_logs.py` shows both.
