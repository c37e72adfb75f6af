# The name of a replaced file was given out twice

**Found by** a model testing the store.

**How it showed.** After a kill between the moves of a lone database and of its log to `_aside`, and with the state lost or another `--out` in between, the next
version's file was set aside with that log. And beside the log of a removed database, an update could stick for good on "already exists".

**Cause.** Companions go ahead of their file, so the last serial was used again whenever it had no file. But the file may have left already, or never come.
And that serial was used with any successor, so two trees could share it.

**Fix.** Only the very name under which companions wait is given again, and not if it has an `.aside` memo. The pruner writes that memo before a file leaves, and
an orphaned log gets an empty one. Any other name has a new serial.

**Tests.** Two in `tests/system/test_lone_logs.py`, which failed before: a log whose file has gone aside, and a replaced file beside the log of a removed one.

**Cost.** An empty file and a sync for each orphaned log.
