# A long run of trials passed for a second publisher

**Found by** a model comparing the program with earlier releases.

**How it showed.** After 35 trials and a promotion, a trial machine that had been off protested. There was no go, and `rollback` refused.

**Cause.** Once the version for all had dropped out of the 32 ancestors, the next head named it as a handover.

**Fix.** It does so only if the two heads prove that they were signed apart.

**Test.** `test_a_long_run_of_trials_does_not_pass_for_a_second_publisher`.
