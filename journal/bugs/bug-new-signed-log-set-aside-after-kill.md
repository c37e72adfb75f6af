# An untouched signed `-wal` goes to `_aside` after a kill (open)

**Found by** a model checking a record of random requests. The version had both an empty `-wal` and an empty `-shm`, and the peer was killed just before the exchange. Nothing is lost.

**Cause,** by reading only. `TreeWriter::may_be_used` takes the peer's own handle on the `-shm` for a program's.

A later tester showed more. With a `-shm` of 32 KiB, and a write to the old database before the restart, the new database goes aside too, and a segment is discarded. A laptop that is cut off then stalls.

**Fix.** None was tried, for lack of time.

**Test.** `tests/system/test_open_signed_logs.py` is expected to fail.
