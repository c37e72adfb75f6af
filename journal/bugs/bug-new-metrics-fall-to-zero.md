# The metrics count nothing after a restart

Found by a model testing client programs.

`Progress::status` gives 0 until the store's first save, which never comes on a full disk.

**Fix.** If that save fails, the store syncs the ledger that it found, which needs no room, and reports its totals. Until the store has
said anything, the metrics leave the two totals out.

**Test.** `test_causes.py::test_the_metrics_keep_their_progress_over_a_restart`. It costs a read and three syncs at each retry.
