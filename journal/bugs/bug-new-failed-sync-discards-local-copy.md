# A failed sync discarded what a publisher could copy again

**Found by** the fault suite, in seed 782 of 4,000. It has not been shown on the real program.

**Cause.** A segment that was copied from the published files stopped counting as local once it was written. If the sync then failed, the totals fell.

**Fix.** Such segments are copied again, and so still count. No cost.

**Test.** `tests/store/local_copy_test.cpp`, which failed before. The seed passes.
