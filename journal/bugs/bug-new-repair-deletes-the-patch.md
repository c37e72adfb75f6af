# A repair deleted the update's patch

**Found by** a model testing the core, from reading. The simulator then showed it.

**Cause.** When its target is complete, a peer deletes patches that are under half fetched. During a repair the target is the installed version,
so the end of the repair deleted the patch that led to the next one.

**Fix.** Only a patch that leads no further than the target is done without.

**Test.** `Patches.ThatHaveBegunOutlastARepairOfTheInstalledVersion`. Its first form passed without the fix, since it looked only at the end, when the
patch's files were there again. It now watches them throughout.

**Cost.** None.
