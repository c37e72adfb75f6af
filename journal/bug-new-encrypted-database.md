# An encrypted database lost rows

**Found by** a model testing programs that use installed files.

**How it showed.** A SQLCipher connection spanned an update, committed and was killed. Its log went aside alone, and the
old file was deleted.

**Cause.** An idle encrypted database with an ordinary name looks like any file, so the gate let it pass and the pruner
sought no log for it.

**Fix.** The pruner seeks a later log for every file that consists of whole pages.

**Test.** In `tests/system/test_late_work.py`, seen to fail without the fix.

**Cost.** A few more calls of stat for such files. After a restart, one may be copied aside with a log that is not its
own.

**Still open.** The gate still cannot recognise such a database while it has no log, so a second program can use the log
up first.
