# Bug L1, on the sender's side: corrections kept a listener at 99%

**Found by** a model testing delivery. Once listeners kept their packets across a correction, they still stopped at 99%.

**Cause.** A broadcast sends a little of every segment in turn. So the one corrected segment needed a whole copy's time, and the next correction came first.

**Fix.** If at most half of the segments have changed, those are sent by themselves early in the pass.

**Cost.** A listener that has nothing waits that much longer for the rest: at most half a pass.

**Test.** `Broadcast.GivesAWholeVersionThoughEachIsCorrectedBeforeACopyHasBeenHeard`.

**Wrong guess.** Sent at the very start, they were all missed: a listener waits 3 s for more of the old version before it turns. They now go 4 s into the pass.
