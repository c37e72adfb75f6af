# A correction on Btrfs lost half of the progress

**Found by** a model testing the store.

**How it showed.** With 78 of 100 MB and 777 bytes inserted, a laptop fetched 57 MB in place of 22.

**Cause.** Btrfs counts freed blocks only after its next commit. The version was refused meanwhile, and the old tree was dropped.

**Fix.** There a drain syncs the file system, and so does the choice of whether a late correction takes over.

**Test.** `test_so_does_one_that_changes_or_moves_every_segment`.

**Cost.** Those syncs wait for other programs' writes.
