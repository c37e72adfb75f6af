# Open: of two clones that go off together, the last speaks for both

**Found by** a model testing the go. The clone with a modified copy stopped 2 s before the other. A new watcher said GO 21 s later.
So did, once, a second count with the saved roster of one that had shown `modified`.

**Cause.** A deposit makes a keeper drop every other run's card of that peer, bad news too. A roster saves only one of two runs that are both heard.

**What failed.** Keepers held on to bad news of a run that the depositor does not succeed. Built together with
[the attempt for images](bug-new-live-image-speaks-for-its-laptop.md), this made the test pass. But a laptop that was stopped unfinished, moved to another
disk and finished then got no go even from a new watcher, which it does get today. To a keeper, the two cases look alike.

**Test.** `test_clones_that_go_off_together_count_only_if_both_are_ready` in `test_open_runs.py`.
