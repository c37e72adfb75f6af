# Each update left a copy of an untouched database in `_aside`

**Found by** a model testing the store.

**How it showed.** A bundle had a database with `journal_mode=PERSIST`, and its `-journal`. Nobody opened it, yet each update put a copy of the old one in `_aside`.

**Cause.** Any log beside the new database that was not empty counted as one that a program of the old database might have written. A persistent journal is never empty.

**Fix.** A journal whose header is zeroed holds no changes, and is passed over.

**Test.** `tests/system/test_signed_logs.py`, which failed before.
