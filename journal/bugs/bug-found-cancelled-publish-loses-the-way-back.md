# A `publish` that was stopped during a trial destroyed the way back

**Found by** a model testing the operator's tools.

**How it showed.** After the trial's promotion, `rollback` had no record.

**Cause.** The note's only successor was overwritten before the new version was on record.

**Fix.** The note keeps the standing successor beside the new one.

**Test.** `GoingBack.APublicationThatIsCutShortDuringATrialLeavesTheWayBack`.

**Cost.** 64 bytes.
