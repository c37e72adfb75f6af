# `export` gave 0 for a stick with nothing for the machines outside a trial

**Found by** a model testing the operator's tools. A second publisher had signed both the version for all and the trial's rollback.

**Cause.** Other standing versions were exported, or missed aloud, only if this machine had signed one of the two.

**Fix.** That condition is deleted.

**Cost.** On a trial's laptop, `export` writes both versions, or gives 1 if it lacks the one for all.

**Test.** `test_a_trials_machine_exports_the_version_for_the_rest_or_says_that_it_cannot`.
