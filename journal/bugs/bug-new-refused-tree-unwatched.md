# Work in a tree that could not be removed went unnoticed

**Found by** a model reading a failure of the overlay test in CI.

**How it showed.** A mapped write stayed in a replaced tree, and did not reach `_aside` in two minutes.

**Cause.** A tree whose removal was refused got its next pass after ten minutes, and no glance before then. By reading,
the pruner had missed the write because it read the file's times before its slow search for writers. That order could
also have deleted the write.

**Fix.** Such trees get glances too, and the times are read after the search.

**Test.** In `tests/system/test_late_work.py`, seen to fail without the fix. It covers the glances. No test hits the
moment between the two looks, and I did not reproduce the failure in CI.

**Cost.** One more walk of each tree that is to go.

**Wrong guess.** That a mapping on an overlay always hides its writer. The process table usually shows it.
