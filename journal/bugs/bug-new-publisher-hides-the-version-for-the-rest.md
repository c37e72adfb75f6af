# A killed publisher no longer served the version for the rest

**Found by** the [mixed seeds](../design/testing/mixed-seeds.md), in one of 823.

**How it showed.** A publisher with an output folder published a version and then a trial, and was killed as it began to copy the first. No other machine could get that version.

**Cause.** A version that is not the target was served only as far as its ledger held it. The ledger of a copy that has just begun holds nothing.

**Fix.** Such a version is served from its published files and its snapshot.

**Test.** `tests/sim/trial_publisher_test.cpp`. Its first form killed the publisher later, and passed: with one segment on record, the snapshot served them all.

**Cost.** None.
