# `rollback` ended a trial, and left the bad version on all machines

**Found by** a model testing sticks and withdrawals.

**How it showed.** A restored publisher promoted a trial that had since been rolled back. It then heard of that rollback, and ran `rollback` to undo its promotion.
That sent the bad files to the trial's machines too, and there was a go. A plain version for all did the same, beside a colleague's trial with a higher number.

**Cause.** The highest number was taken for the last change. Between versions that were signed apart, numbers tell no order.

**Fix.** If the newest trial was signed without word of the version for all, `rollback` refuses.

**Test.** `test_a_rollback_that_may_be_meant_for_all_does_not_end_a_trial_instead`.

**Cost.** There the operator must publish the files.

**What failed.** We first excused the trial's signer. A model testing the fix got the same wrong go there: `test_nor_does_it_on_the_machine_that_signed_the_trial`.
