# Open: a short run that finished may not count in a watch that was under way

**Found by** a model testing the go. An unfinished peer was killed and came back on another port, or was stopped just after its relay had died.
Its next run finished and ended within 6 s. `fleet --wait` showed it as silent and not ready until it timed out. After a kill, 75ac453 gave a go.

**Cause.** The stale entry of the run before wins each roll call until its branch misses it, and so has the last word.

**Why it is open.** The fix would be to let a card beat a listed run that it succeeds. But a [live image](bug-new-live-image-speaks-for-its-laptop.md)
succeeds its laptop's run in just that way, and would then hide a modified copy from a watcher that had heard it. That was reasoned, and not built.

**Test.** `OpenBugAShortRunThatFinishedCounts` in `tests/census/card_test.cpp`, which expects its failure.
