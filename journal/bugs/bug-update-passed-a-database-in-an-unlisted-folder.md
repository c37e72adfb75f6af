# An update passed an open database in a folder that the peer cannot list

**Found by** a model that tested the wait for other users' databases. With SQLite before 3.39, a committed row was lost.

**Cause.** The search for databases passed over such a folder.

**Fix.** Such a folder holds an update unless the peer can tell that it has no database: no name in it has changed since the tree was placed, and the installed version has none there.

**What failed.** The first fix tried the names of the next version's databases. It missed a program's own, and [waited for some that did not exist](bug-update-waits-for-a-database-that-it-brings.md).

**Cost.** A folder that is closed to the peer holds updates if it is unsigned, has been added to, has a signed database, or has folders that the peer cannot reach.

**Test.** `tests/system/test_other_users_databases.py`. A case of `test_database_wait.py` had asserted that nothing waits. It now sets `no-database-wait`, and checks the same rows.
