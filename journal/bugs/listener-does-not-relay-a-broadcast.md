# A listener does not pass on a broadcast that it does not take (open)

**Found by** mixed seed 43709, once the fault suite no longer gave every listener its first uplink back. A trial is for a laptop that cannot hear the broadcast, and its only neighbour does not take that trial.

**Cause.** A machine offers to relay a version only when it has passed on a holder's answer. At a one-way site no holder answers.

**Test.** `Broadcast.IsNotYetPassedOnByAListenerThatDoesNotTakeIt`, which is expected to fail.
