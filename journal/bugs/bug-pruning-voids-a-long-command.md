# The peer's own pruning voided a long command

**Found by** a model testing the store.

**How it showed.** A command that only slept for over ten minutes was told that its run did not count.

**Cause.** Pruning waited only as long as the next version does. It then unlinked shared files, which moved their times.

**Fix.** It waits until the command ends, or its version is replaced. The store's own links are noted for as long.

**Test.** `RunnerTest.NothingIsPrunedUnderALongCommandUntilItsVersionIsReplaced`.

**Cost.** An old version stays while a command hangs, unless its room is needed.
