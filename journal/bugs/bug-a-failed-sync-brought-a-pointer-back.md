# A failed sync let a power cut bring back a withdrawn bundle's link

**Found by** the store's fault tests. `Store/EveryCall.Failure` showed it for a drive with no links, once other changes had moved that test's random draws.

**Cause.** After a failed sync, only changing the name again makes it durable. The retry found no pointer, and only synced.

**Fix.** A failed sync leaves a pointer that leads nowhere, which the retry removes.

**Test.** `Store/EveryCall.Failure/WithdrawalOfWorkOfAFolderWithNoLinks`.

**Wrong guess.** We first suspected the new code that makes links. A trace showed that it had made none.
