# A publisher's new command counted without a run during its own trial

**Found by** a model that tested the rule that a publisher runs no command on a trial for others. 0.4.0 did not have it.

**Cause.** After a restart only the trial was reported complete, so there was nothing to run the command on. `Records::owed` then looked only for failed attempts.

**Fix.** The command is owed for the version that stands in for the trial, and is run on that.

**Cost.** If that version's folder has since been changed, the command needs [a copy of it](bug-trial-took-the-folder-that-a-command-needed.md).

**Test.** `tests/system/test_trials.py`, `test_a_command_that_a_publisher_is_given…`.
