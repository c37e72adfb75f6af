# An update waits for a database that only it brings (open)

- **Found by** a model testing the wait for databases in folders that cannot be listed. Release 0.4.0 installs that update.
- **How it showed.** Another user had closed a folder of the installed version, which held no database. The next version added one there. The peer waited, and named a file that did not exist.
- **Cause.** `Wait::add_unlisted` takes the names from the next version, and counts each that it may not look at as present.
- **Fix.** None was tried, for lack of time. The installed version's list of files could tell which were signed.
- **Test.** `tests/system/test_other_users_databases.py`, as an expected failure.
