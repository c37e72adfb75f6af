# An idle signed log kept a stopper from its place

**Found by** a model checking a record of random requests. The new version had an empty `-wal` and a `-shm`, or an idle `-journal`. A program that stood in the old folder and connected just
after the exchange wrote the old file with the new tree's log, and 763 of 2,401 rows were lost. A reader that came just before the exchange did without a dead program's log.

**Cause.** The gate placed no stopper where the name was taken, and went on.

**Fix.** In both cases the signed file now moves into its stopper, and comes back when that is removed.

**Left.** The gate still goes on if the disk refuses these stoppers altogether. The pruner's stoppers, beside a file that both trees share, still leave out a name that is taken. Neither has been shown to do harm.

**What the fix broke,** as a model testing it found. The surveys took such a stopper for a user's work, since it had a signed name. It went to `_aside`, and after a restart the old tree
passed for the new one, so that a finished download was thrown away. Now the check of a switch passes over it. The staged tree's survey lifts it, but waits while the old file has a writer.
The next tester showed that a restart then lifted it under a reader, which missed a dead program's rows. It now waits for such a reader too.
**Still open,** from the tester after that: a withdrawal removes the staged tree with that stopper, and the reader then sees half of a transaction. No fix was tried.

**Tests.** All but the lone database's in `tests/system/test_stoppers_in_the_way.py`.
