# A repaired file is dated before the edit

**Found by** a model testing programs that use installed files.

**Cause.** `next_stamp` knows only earlier stamps, and lies in the past.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
