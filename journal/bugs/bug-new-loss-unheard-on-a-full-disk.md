# A loss was never announced if the events went to the full disk

**Found by** a model testing the core.

**How it showed.** After a restart, `decoded_bytes` was 6 MB lower, with no `discarded` event.

**Cause.** An event that standard output does not take needs a new file in the state folder.

**Fix.** If that fails, the event goes to a spare note in memory and on the system's disk.

**Test.** The second case of `test_a_loss_that_nobody_read_is_repeated_after_a_kill`.

**What is left.** If the system's disk is full too, the note does not outlast a restart of the machine.
