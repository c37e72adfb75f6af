# An update passed an open database of another user

**Found by** a model testing the clients. With SQLite 3.37, a committed row was lost.

**Cause.** Only a file's owner gets a lease. The wait took "no lease" for "no writer", and on a local disk did not even test the locks.

**Fix.** The service has `CAP_LEASE`, so it sees every database that it can read. Where a local disk refuses the lease, or a database cannot be read,
the update waits, and says that the file must be given to the peer's user or moved. A lock now holds any switch for which there is no lease.

**Cost.** Such a peer gets no update until somebody acts, even if the database is closed. The service has one more right, which its command inherits.

**Ruled out.** Locks alone miss a program that has opened the file and not yet read it. `/proc` hides other users' handles. inotify cannot count the
handles from before its watch. Withdrawals do not wait, since they bring no other folder for a log to go to.

**Test.** `tests/system/test_other_users_databases.py`. Two older tests had asserted that such a database holds nothing up. They now set `no-database-wait`, and check the same rows.

**Expected to fail:** `test_unseen_database_programs.py`, on exFAT that is mounted for another user. With `CAP_LEASE` the same test passes.
