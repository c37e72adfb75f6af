# Staged segments were lost with their ledger

**Found by** a model testing the core.

**How it showed.** With the state folder lost, a peer on a tight disk deleted 47 MB that it had fetched. With that folder restored, it ignored them.

**Cause.** Such bytes counted as another copy, which needs room of its own, and were looked for only if the ledger was new.

**Fix.** A download that is taken up again reads eight of the segments that its ledger lacks. If one is there, it reads them all, and writes the right ones again in place.

**Test.** `StagedSegments.*`.

**Cost.** Eight reads at each start in mid-download. A few unrecorded segments may be missed, and are then fetched.

**Found on the way.** The extra reads dealt other faults to `Damage.AFlakyDiskWithPowerCutsCostsOnlyTime`, which then failed. After a failed sync, a linked file had lost its name, and its
segments were still reported. They now count only after a good sync, as copied ones do.
