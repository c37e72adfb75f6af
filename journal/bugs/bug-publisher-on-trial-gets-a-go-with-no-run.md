# A publisher's new command counts without a run during its own trial

**Found by** a model that tested the rule that a publisher runs no command on a trial for others. This is open, and 0.4.0 did not have it.

**Cause.** After a restart the publisher holds only the trial, so it has nothing to run the command on. `Records::owed` then looks only for failed attempts.

**Not tried.** Withholding the go would last until the trial ends.

**Test.** An expected failure in `tests/system/test_trials.py`.
