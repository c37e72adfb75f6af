# A rollback and the version that it had missed split the fleet

**Found by** reading [the fix for a restored publisher's rollback](bug-new-rollback-by-a-backup.md), which caused it and weakened a promise.

**How it showed.** A colleague published version 3. A publisher that had missed it rolled back, also as version 3. Half the time the rollback won the tie.
The holders of the colleague's version then refused it, and the rest kept content from two changes ago, even beside them.

**Cause.** A tie goes by the heads' ids, which were random.

**Fix.** The signer changes the salt until a rollback's id begins with a zero byte, and any other version's does not. The rollback then loses on every release, since the order is as before.
A machine that took it gets the colleague's version as soon as it hears of that, and the publisher is told that it was ignored. The promise has its former words again.

**Test.** `test_rival_rollbacks.py`, and `Rollback.LosesToEveryOtherVersionWithItsNumber`.

**Cost.** A rollback makes 256 signatures on average.

**What lost.** A new rule in the order would have set us against peers and watchers of 0.3.0. To drop the refusal at a tie would bring a withdrawn bundle back to machines that had removed it.

**Still open.** The order puts size and audience before the id, so a rollback still beats a withdrawal or a trial with its number. It can also beat another rollback, or one in 512 versions of an earlier release.
Their holders refuse it, as they do one with a higher number. `test_open_rollbacks.py` shows it.
