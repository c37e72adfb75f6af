# A peer announced the loss of its copy, and exited with 0

**Found by** a model testing exit codes. `OUT/NAME` was removed in the 5 s for which a leaving peer waits for a silent first contact.

**Cause.** The review of the finish line skipped a bundle whose head had not changed.

**Fix.** Such a bundle must still be complete. The review also runs at each event, since no tick may follow it.

**Cost.** None was seen.

**Test.** `ACopyThatIsLostWhileThePeerLeavesEndsItsSuccess`.
