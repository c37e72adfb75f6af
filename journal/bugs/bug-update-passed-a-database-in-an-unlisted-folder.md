# An update passed an open database in a folder that the peer cannot list

**Found by** a model that tested the wait for other users' databases. With SQLite before 3.39, a committed row was lost.

**Cause.** The search for databases passed over such a folder.

**Fix.** The wait tries the names of the databases that the next version has there.

**Still open.** A database there that the next version lacks is not found. Holding every update for such a folder would stop any machine whose owner has closed one.

**Cost.** A folder that is closed to the peer, and has a signed database, holds updates as an unreadable database does.

**Test.** `tests/system/test_other_users_databases.py`. A case of `test_database_wait.py` had asserted that nothing waits. It now sets `no-database-wait`, and checks the same rows.
