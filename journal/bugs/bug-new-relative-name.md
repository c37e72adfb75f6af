# A program that opened its database by a relative name lost rows

**Found by** a model testing as a user. It also saw `complete` with the old version's log beside the new database.

**How it showed.** A program in `OUT/maps` opened a connection each second. In an update, one connection's rows were in no sound database.

**Cause.** SQLite makes the name absolute. Just after the exchange that gives the staged name. The gate then moved back, and that path led into the new tree.
[The earlier fix](bug-new-undone-switch.md) wrongly took such a program to find its logs by its working folder.

**Fix.** After moving back, and before it lets the program through, the gate puts stoppers beside the staged databases: links that lead nowhere, with the names
of the logs. They go before the next try. A file system with no links has no exchange either, so there the old tree never has the staged name.

**Test.** In `tests/system/test_undone_switch.py`, seen to fail in WAL mode. Both of the finder's scripts passed three times.

**Cost.** That one connection gets "unable to open database file", and must be opened again.
