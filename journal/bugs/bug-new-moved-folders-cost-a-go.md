# Open: a laptop whose folders were moved to another disk may not count while it is off

**Found by** a model testing the go. A watcher saw the laptop unfinished. Its state and output folders were moved, and it finished and went off.
That watcher showed it as silent and not ready. 75ac453 gave a go.

**Cause.** The move breaks the seal, so a new series begins. Since [a backup may not speak for its laptop](bug-new-live-backup-speaks-for-its-laptop.md),
naming the run before is no proof across series, and the counts of starts give no order there.

**Why it is open.** A moved folder looks like a backup. If naming a run stood for the count, a live backup and one wrong date on the watcher
would give a wrong go. That was reasoned, and not built.

**Test.** `test_a_laptop_that_finished_on_a_larger_disk_counts` in `test_open_runs.py`.
