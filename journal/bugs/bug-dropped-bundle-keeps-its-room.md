# A bundle that `only` had dropped kept its room

**Found by** a model testing the store.

**How it showed.** A laptop that was moved to another region's bundle stayed too full, beside the first one's previous version or unfinished download.

**Cause.** A bundle that is left out has no job, so nothing offered its spares.

**Fix.** `DroppedBundle` offers them while a version waits for room. The installed files stay, and a download goes with `discarded`.

**Test.** `PreviousVersions.GoThoughTheirBundleIsNoLongerWanted` and `test_a_bundle_that_only_has_dropped_gives_up_its_download_and_says_so`.

**Cost.** None seen.
