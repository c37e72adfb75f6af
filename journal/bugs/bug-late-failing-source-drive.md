# Delivery stopped when the published files' drive failed

**Found by** a model testing the operator's tools.

**How it showed.** The drive gave errors while it was still mounted. The snapshot was whole, and the fleet got nothing.

**Cause.** A failed check blocked the version before the snapshot was tried.

**Fix.** Such a segment counts as unreadable, and is served from the snapshot.

**Test.** `test_failing_source_drive.py`.

**What failed.** The first form dropped the system's words from the log, which an existing test caught.
