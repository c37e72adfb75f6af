# A push can send withdrawn files once a later version exists (open)

**Found by** a model testing the wait after two withdrawals.

**How it showed.** A bundle was withdrawn and published anew. A push of the withdrawn files then gave 0, and the fleet installed them. With no later version it is refused.

**Cause.** The check looks only at standing heads that withdraw or restore.

**No fix was tried.** Later heads would have to go on naming the withdrawn files.

**Expected to fail:** `test_nor_one_that_was_withdrawn_before_a_later_version` in `test_misled_pushes.py`.
