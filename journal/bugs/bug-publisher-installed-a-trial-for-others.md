# A publisher installed a trial that did not name it, and ran its command on it

**Found by** a model testing the clients.

**Cause.** A publisher installs a copy if `OUT/NAME` exists. Neither that nor the command asked whom the version was for.

**Fix.** Both ask `records::is_published_for_others`. Such a trial is only served, and has the standing of the earlier version's command.

**Cost.** A publisher that should try the version too must now be named by `--to`. Its earlier copy is not watched or repaired during the trial.

**Test.** `tests/system/test_trials.py`, the two tests named `test_a_publisher_…`.
