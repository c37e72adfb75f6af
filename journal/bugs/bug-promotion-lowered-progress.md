# A promotion set a trial machine's progress back to nothing

**Found by** a model that recorded histories. No byte was lost.

**Cause.** The promoted head is opened as a new version with the same number, and counted only what it had found again.

**Fix.** `progress` and `status` count the trial's bytes until the promotion has taken them over.

**Test.** `test_fleets_history.py`.
