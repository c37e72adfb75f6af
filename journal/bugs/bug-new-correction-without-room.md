# A correction waited for the room of the version that it replaced

**Found by** a model checking recorded histories.

**How it showed.** With room for 1.25 bundles and a third of version 1, version 2 stayed at "the disk is too full".

**Cause.** The unfinished version was spared as a source of copies, but no copy begins before the room is reserved.

**Fix.** It is spared only once copying can go on.

**Test.** In `tests/system/test_late_work.py`, seen to fail without the fix.

**Cost.** Its segments are fetched again, even if another program filled the disk only for a moment.
