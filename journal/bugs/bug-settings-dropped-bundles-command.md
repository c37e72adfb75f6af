# A failed command was repeated for a bundle that `only` had dropped

**Found by** a model testing the fixes to settings and served files. Release 0.4.0 did not do that.

**Cause.** The command's runner now outlives the peer's new start, and kept all its jobs.

**Fix.** Each start tells it the patterns, and it drops the other bundles' jobs.

**Test.** `test_new_placement.py::test_the_command_is_not_repeated_for_a_bundle_that_has_been_dropped`.
