# The model misses a rollback that ends a publisher's lost trial (open)

**Found by** mixed seed 55561 of the fault suite. The office ends with version 9, and the model expects version 7, which has the same files.

**Cause.** The flaw is the model's. The office's trial 7 lost to a branch's version 7 for all. While it still held that trial, it heard of the branch's rollback 9 for the same machine, and took it, as `Outlook::takes` says. The model allows such a rollback only if the trial is the best version that is due. By reading, the fleet's verdict counts either version as current.

**Fix.** None yet. The model should allow both ends.

**Test.** `Model.DoesNotYetAllowARollbackToAPublisherWhoseTrialHasLost`, which is expected to fail.
