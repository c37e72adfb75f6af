# A withdrawal that a trial had followed was not broadcast

**Found by** mixed seed 123078 of the fault suite. One-way listeners never got the withdrawal.

**Cause.** The broadcaster held back all other heads of a bundle while it sent a version of that. Only later heads can turn listeners away.

**Fix.** It holds back only those.

**Test.** `Broadcast.TellsOfAWithdrawalThatATrialHasFollowed`.
