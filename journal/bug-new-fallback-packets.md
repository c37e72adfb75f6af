# Saved packets are deleted for a version that nobody holds

**Found by** a model checking recorded histories.

**Cause.** `Succession::record_others` deletes them as soon as a newer head is heard, so a fall-back fetches them again.
A `discarded` event says so.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
