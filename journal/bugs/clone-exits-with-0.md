# A peer that knew it was a clone exited with 0

**Found by** a model testing the clients. `fleet` gave NO-GO for that machine.

**Cause.** The finish line never asked.

**Fix.** It does, also while the peer leaves.

**Test.** `tests/system/test_own_word.py`.

**Cost.** None.

**`status`** at first said nothing of it. The running peer now tells it, and it gives that as the reason for no go. The test is in `test_true_reports.py`, and was an expected failure before.
