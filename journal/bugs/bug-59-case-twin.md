# Bug 59, in part: `Maps` and `maps` were both live

**Found by** a model testing publishing. The check for a twin was skipped for any name that had a head, even a withdrawal. It is now
skipped only for a live name, or to repeat a withdrawal.

**Test.** `test_a_spelling_that_was_withdrawn_cannot_come_back_beside_its_twin`, which fails on 087e4df. It cost nothing.
