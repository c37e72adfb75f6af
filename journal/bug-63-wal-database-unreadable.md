# Bug 63, in part: other users cannot open a database that is in WAL mode

**Found by** a model checking the code's assumptions. **Still open.**

**How it shows.** The copy is complete, and another user's `select` fails with "attempt to write a readonly database".

**Cause.** SQLite must find or make the `-wal` and `-shm` files, and only the peer's user may write the folder.

**Why it is not fixed.** The peer may not change the signed header, and adding the two files would make the copy differ from what was signed. Refusing such
databases would stop those who open them with `immutable=1`. Empty read-only `-wal` and `-shm` files were tried by hand, with no peer. They let another user
read, but only until root's next `select`, which removed them. `PRAGMA journal_mode=DELETE` before publishing avoids it.

**Test.** An expected failure in `tests/system/test_open_switch.py`.
