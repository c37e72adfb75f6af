# A rollback fetched a database that was on the disk

**Found by** a model testing the store.

**Cause.** With no room for a copy, a version links the previous version's files. A database may not have two names, so the previous version was deleted for its room.

**Fix.** The database is moved. That needs a lease to show that no program has it open, before and after the move, and a previous version that no user's link leads to.

**Tests.** `test_tight_disks.py::test_nor_for_a_database`, which was an expected failure, and `Rooms.APreviousVersionKeepsItsDatabaseFromAVersionThatWouldStillNotFit`.

**What failed.** The first form moved it even for a version that did not fit. A model testing the fix found that this broke the previous version,
and that the file's room was then never freed. It now moves only if the version then seems to fit. That goes by names and sizes, so a changed
file of the same size can still make it move in vain. No stall follows.

**Cost.** The previous version lacks that file from then on. The database is still fetched again if the peer is killed just after the move, or if the
disk gives no leases. It also was in one test of an update that had the old database beside other changed files. That was not traced.
