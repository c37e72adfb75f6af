# A peer that knew it was a clone exited with 0

**Found by** a model testing the clients. `fleet` gave NO-GO for that machine.

**Cause.** The finish line never asked.

**Fix.** It does, also while the peer leaves.

**Test.** `tests/system/test_own_word.py`.

**Cost.** None. `status` still has no line for it.

**Expected to fail:** `test_true_reports.py`, for that line.
