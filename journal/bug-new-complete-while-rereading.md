# A changed file counts as complete while it is read again

**Found by** a model testing programs that use installed files.

**Cause.** A new date only makes suspects, and completion is withdrawn when a read fails. A peer that is stopped
meanwhile was not tested.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
