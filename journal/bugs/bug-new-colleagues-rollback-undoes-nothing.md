# A colleague's second `rollback` undid nothing

**Found by** a model testing the latest fixes.

**How it showed.** The office rolled a trial back. A colleague ran `rollback` to undo that. It exited with 0, and signed the same content again.

**Cause.** With no note of the trial, it took the rollback for one more trial.

**Fix.** The head now says whose content it has, so the command refuses.

**Test.** `test_a_colleague_who_never_had_a_trial_cannot_undo_its_rollback`.
