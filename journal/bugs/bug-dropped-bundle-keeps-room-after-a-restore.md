# A dropped bundle keeps its previous version after a restore

**Found by** a model testing the store's fixes. Another bundle waits, and `status` says how much to free.

**Cause.** Nothing updates the records of a bundle that `only` has dropped, so the version that they call installed stays beside the one that the drive shows.

**Fix.** None yet, and none was tried.

**Test.** `test_and_its_previous_version_after_a_restore` is expected to fail.
