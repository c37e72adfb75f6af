# A restarted laptop rationed its traffic like a source

**Found by** a model testing a fleet with a long history. Restarted laptops with 40 small bundles gained and lost three neighbours a second.

**Cause.** Whoever held a version without having fetched it in this run counted as owing the fleet its first copy. So did a laptop that had found a rollback's files on its own disk, or heard of a withdrawal.

**Fix.** A peer owes no first copy of a bundle that has ever come to it from elsewhere, unless that version was published there. For routes and for handing out segments it still counts as a source.

**Test.** `Origin.IsNoLaptopThatWasRestartedOrHasReusedItsFiles`. The tester's script had passed since the newest version is told first, so no gain in time was measured for this alone.
