# A publisher installs a trial that does not name it, and runs its command on it

**Found by** a model testing the clients.

**Cause.** A publisher installs a copy if `OUT/NAME` exists. Neither that nor the command asked whom the version was for.

**Fix.** The command is not run on a trial for others that is only served. That trial has the standing of the earlier version's command.

**A publisher with a copy of its own installs the trial, and that is meant.** The manuals of 0.3.0 and 0.3.1 say "The publishing machine has the trial too".
That of 0.4.0 says that a publisher installs a copy if `OUT/NAME` exists, with no exception, and all three releases do so. When it was shortened, it kept only "Only the
named machines install it", which read alone promises the opposite. The operator who signed those files is the one who gets them, and both models of mixed histories
have required it since. So the guide now names the publisher again, and the program stays as released.

**A go with no run** came of the first fix. A publisher that was given a new command during its trial, or had missed the version before, never ran it. A trial is now
passed over only if the command has succeeded for the version that the rest have. Otherwise it runs on the trial, as in 0.4.0. To refuse the go would have held up `promote`.

**What failed.** Leaving such a trial in place cured the script, and failed the mixed seeds 32 and 7020: the publisher went back to an earlier version.
It was undone. The store takes a published version for one that the machine has had whole, and the simulator's checker requires that `OUT/NAME` shows it.
A fix must keep the installed version as the target, and serve the trial beside it.

A second try did that, in [this patch](bug-publisher-installed-a-trial-for-others.patch), and was undone too. It cured both this and the go with no run. But the publisher got no go if
[its trial had taken the earlier version's folder](bug-trial-took-the-folder-that-a-command-needed.md), which was mended, or if the trial's folder was edited or deleted. And `status` called
its own trial not complete, which failed all four of the mixed histories on real processes. The fault suite had to be changed for it as well, and a second reader found that change laxer.

**Test.** `tests/system/test_trials.py`, the last five.
