# A database with two names lost rows

**Found by** two models, one checking records of commits and one testing as a user.

**How it showed.** An update left a database unchanged. A log that appeared during the download went to `_aside` with the very file that was now
installed, and hid all that was committed later. And programs in the old and the new folder wrote one file through two logs.

**Cause.** Unchanged files were hard links, and SQLite keeps a log for each name.

**Fix.** `Linker` never links a database, in any journal mode, since a program may change that. A shared file that turns out to have a log, such as an
encrypted database, is copied before it is set aside.

**Tests.** `tests/system/test_shared_databases.py`, seen to fail without the fix.

**Cost.** Without reflinks, each update and repair writes a copy of every database, and needs room for it. That includes maps in `.mbtiles` and `.gpkg` files.
Nothing more is fetched.

**The first fix left a hole**, which a model testing the store found. A read-only viewer leaves an empty `-wal` and a `-shm` in the publisher's folder.
They were signed, and then linked like any unchanged file, so two databases shared one log, and 20 of 20 rows were lost. No file with a companion's name is linked
now. `test_a_log_that_was_signed_is_not_shared_between_versions` failed before, and both of the finder's cases pass.
