# A publisher installs a trial that does not name it, and runs its command on it

**Found by** a model testing the clients. **Half fixed.**

**Cause.** A publisher installs a copy if `OUT/NAME` exists. Neither that nor the command asked whom the version was for.

**Fix.** The command is not run on a trial for others that is only served. That trial has the standing of the earlier version's command.

**Still open.** A publisher with a copy of its own installs the trial, and runs its command on it.

**What failed.** Leaving such a trial in place cured the script, and failed the mixed seeds 32 and 7020: the publisher went back to an earlier version.
It was undone. The store takes a published version for one that the machine has had whole, and the simulator's checker requires that `OUT/NAME` shows it.
A fix must keep the installed version as the target, and serve the trial beside it.

A second try did that, in [this patch](bug-publisher-installed-a-trial-for-others.patch), and was undone too. It cured both this and the go with no run. But the publisher got no go if
[its trial had taken the earlier version's folder](bug-trial-took-the-folder-that-a-command-needed.md), which was mended, or if the trial's folder was edited or deleted. And `status` called
its own trial not complete, which failed all four of the mixed histories on real processes. The fault suite had to be changed for it as well, and a second reader found that change laxer.

**Test.** `tests/system/test_trials.py`, the last two. One is an expected failure.
