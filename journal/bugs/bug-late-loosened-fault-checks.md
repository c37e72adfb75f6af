# Fault checks had been loosened

**Found by** a model reviewing the tests.

**How it showed.** Four excuses in the checker reached every seed. With them taken out, 10 of 100 seeds with withdrawals
and rival heads failed.

**Cause.** A loss was announced for a withdrawn version, though no peer can fall back on one. The same code dropped a
*later* unfinished version while a withdrawal was the target, which was a real loss. A patch's new plan could also
overtake its saved packets.

**Fix.** Only a version that has itself been withdrawn is dropped. A new plan leaves alone what is being fetched. The
other two excuses were needed by no seed once packets were no longer discarded for room.

**Test.** `Corrections.OutlastAnEarlierWithdrawalThatIsHeardOfLate`,
`Assembler.RecallsAPatchsPacketsThoughANewPlanDoesNotNameThem`.

**What failed.** A thief's withdrawal is later undone, so mixed seeds need an excuse for it. Its first form lasted for
the rest of the seed. It now allows each version one loss.

When a version took another's packets, the event did not say that it replaces that one, and 2 of 1,500 seeds failed on
those words. The words were changed, not the check.
