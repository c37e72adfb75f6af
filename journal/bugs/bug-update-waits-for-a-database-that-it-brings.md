# An update waits for a database that only it brings

- **Found by** a model testing the wait for databases in folders that cannot be listed. Release 0.4.0 installs that update.
- **How it showed.** Another user had closed a folder of the installed version, which held no database. The next version added one there. The peer waited, and named a file that did not exist.
- **Cause.** The wait took the names from the next version, and counted each that it could not look at as present.
- **Fix.** It takes them from the installed version's index.
- **Test.** `tests/system/test_other_users_databases.py`.
