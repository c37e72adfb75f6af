# A bundle that is closed during an update stays readable

**Found by** a model testing programs that use installed files.

**Cause.** The staged tree gets its modes only in the last survey.

**Fix.** `OUT/.kestrel` is closed to other users before anything is staged, so a staged tree's modes need not follow anything.

**Test.** `test_closing_a_bundle_closes_the_update_that_is_being_fetched` in `tests/system/test_access.py`.

**Cost.** Other users cannot look at a download in progress.
