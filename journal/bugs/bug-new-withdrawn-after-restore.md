# A withdrawn version came back after a publisher was restored

**Found by** a model testing the operator's tools. Backup at v1, then v2 and a withdrawal, a restore, and `publish --number 9`. A new laptop
that knew v9 and lost the publisher fell back to v2.

**Cause.** A head said that numbers were passed unseen only if the publisher knew no head, or had lost a record.

**Fix.** It says so whenever its number does not follow the newest known head's. The cost: after any jump with `--number`, no laptop falls
back to a version from before it.

**Tests.** `Publish.NumbersThatArePassedOverMayHideAWithdrawal`.
