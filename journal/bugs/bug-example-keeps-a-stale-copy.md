# The manual's command kept the first version under a go

**Found by** a model following the manual.

**How it showed.** The example copied version 2 into the copy of version 1, and failed for good on version 3.

**Cause.** `cp -r` copies into a folder that exists, and keeps the read-only modes. No test ran the example.

**Fix.** The example replaces one writable copy for each bundle.

**Test.** `test_the_manuals_example_replaces_its_copy_at_each_version`, which reads it from the manual.

**Cost.** None.
