# A publisher installed a trial that did not name it, and ran its command on it

**Found by** a model testing the clients.

**Cause.** A publisher installs a copy if `OUT/NAME` exists. Neither that nor the command asked whom the version was for.

**Fix.** Such a trial is only served. The version that is meant for the machine stands in for it: the peer watches that in `OUT/NAME`, and the command, `status` and `verify` go by it.
While `OUT/NAME` lacks it whole, it is the store's target, and the trial is lent. See `records/own_trial.hpp`.

**What failed.** A first fix only left the trial in place, and was undone, since the simulator's checker required `OUT/NAME` to show it. The second gave no go while `OUT/NAME` lacked the stand-in.
Mixed seed 124, which publishes a version and a trial at once, then never finished.

**The checker had the bug as its rule.** It now requires that `OUT/NAME` has the files that are meant for the machine, and that the trial's own are right where they lie. A trial that is only served no longer counts as a version to go back from.

**Cost.** A publisher whose trial's folder is edited or deleted serves it from the snapshot, and gives no go until the files are back or the trial ends. Its events can give `complete` for the stand-in after that of the trial.

**Test.** `tests/system/test_trials.py`, from `test_a_publisher_runs_its_command…` on.

**A second reader** found that the changed checker still passed a trial in `OUT/NAME`, excused machines other than the signer, and let one served trial go back to another. It now checks all three. What programs read beside a trial is checked only at the end.
