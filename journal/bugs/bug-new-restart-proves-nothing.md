# The restart that the gate asked for proved nothing

**Found by** a model testing the store's fixes.

**How it showed.** On NTFS that root had mounted, a program connected to a WAL database after the restart, and before the peer. The peer
switched, and 10 of 20 rows were lost.

**Cause.** The rule came from replaced trees, which nobody opens anew. This database still had its name.

**Fix.** The exception is gone. The switch waits, and says what would let the peer tell.

**Test.** `test_where_nothing_would_show_a_program_...` in `tests/system/test_open_databases.py`, which used to expect the switch.

**Cost.** Where the peer has neither a lease nor the whole process table, somebody must move a WAL database away before each update.
