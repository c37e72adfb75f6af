# The first correction of the largest bundle waited for a whole round of a broadcast

**Found by** a model testing the latest fixes. It took 97 s, even with priority 9, against 0.8 s on b96d476.

**Cause.** Our limit on the time for which a bundle's new versions go first. It was an estimate of one pass that left out headers, so a single real pass used it up.

**Fix.** One version counts for at most one pass, however long that really took.

**Cost.** None seen.

**Test.** `Broadcast.SendsTheFirstCorrectionOfItsLargestBundleAtOnce` in `tests/sim/beam_test.cpp`.
