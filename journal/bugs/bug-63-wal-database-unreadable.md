# Bug 63, in part: other users cannot open a database that is in WAL mode

**Found by** a model checking the code's assumptions. **Still open.**

**How it shows.** The copy is complete, and another user's `select` fails with "attempt to write a readonly database".

**Cause.** SQLite must find or make the `-wal` and `-shm` files, and only the peer's user may write the folder.

**Why it is not fixed.** The peer may not change the signed header, and adding the two files would make the copy differ from what was signed. Refusing such
databases would stop those who open them with `immutable=1`. Empty read-only `-wal` and `-shm` files were tried by hand, with no peer. They let another user
read, but only until root's next `select`, which removed them. `PRAGMA journal_mode=DELETE` before publishing avoids it.

No other way is left. SQLite reads such a file only if both companions exist, or it may make them, or the connection says `immutable=1`. The first needs
unsigned files in the copy, which any writer's last close removes. The second lets every user put a log beside the database, and so change what all others read.
The third is the program's choice. The publisher's own folder refuses other users in the same way.

**Test.** An expected failure in `tests/system/test_open_switch.py`.
