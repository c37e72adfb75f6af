# A stopper was installed with the staged tree

**Found by** a model testing the [stoppers for late readers](bug-new-late-reader-without-the-log.md), which had caused it.

**How it showed.** A program had left a log, and the peer was killed just before the exchange. The user then moved the old database away. After the restart the
new one could not be read for 2 s after `complete`.

**Cause.** The staged tree still had the stopper for that log. The gate cleared stoppers only where the installed tree had a database.

**Fix.** Before the move it also clears those of each arriving database that has no predecessor.

**Test.** `test_a_complete_copy_has_no_stopper_though_the_old_database_is_moved_away_after_a_kill` in `tests/system/test_database_readers.py`. All four cases failed before.
