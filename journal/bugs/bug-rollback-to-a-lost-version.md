# `rollback NAME N` sent files that the fleet never had

**Found by** a model testing pushes. The office went back to its own discarded version 2.

**Cause.** Any stored version with that number would do.

**Fix.** It refuses a version if the standing heads prove that their history has another of that number.

**Test.** `test_fleets_history.py`.
