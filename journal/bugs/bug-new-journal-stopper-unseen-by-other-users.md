# Other users read past the stopper of a journal

**Found by** a model testing the fix in [lone file and wrong log](bug-new-lone-file-and-wrong-log.md), which had caused it.

**How it showed.** A program had died in a transaction on a bundle of one file. During the switch, another user's read-only connection returned the uncommitted rows.

**Cause.** The stopper led into the workshop, which is closed to other users. SQLite takes a name that it cannot `stat` for no journal. The tests ran as the peer's user.

**Fix.** The link leads to the folder that it lies in, which everybody who can open the database can reach.

**Test.** `test_a_writer_applies_the_old_journal_to_the_old_file_alone` in `tests/system/test_lone_logs.py` now also looks as another user, and failed before.

**Cost.** None.
