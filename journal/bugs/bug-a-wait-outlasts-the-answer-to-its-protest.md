# A wait for a lost withdrawal can outlast the answer to its protest

**Found by** a model testing the fix in bug-a-version-passed-the-lower-of-two-withdrawals.md. **Open.**

**How it shows.** The signer of the waiting version publishes the same files again, and running machines install them. A laptop that gets only sticks goes on waiting.
So does one that stays off until a trial has been published. A new version for all ends both waits.

**Cause.** That answer is a repeat. No stick carries repeats, and peers forget them at the next number (`is_stale` in `node.cpp`), though the version may still stand.

**Why it stays.** It needs two withdrawals that were signed apart, and the laptop says why it waits. Without the wait it would install withdrawn files.

**Tests.** In `test_unaware_publishers.py`, `test_the_same_files_again_end_it_on_a_laptop_that_gets_only_sticks` and the one after it are expected to fail.
