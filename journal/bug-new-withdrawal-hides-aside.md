# `status` omits what a withdrawal set aside

**Found by** a model testing programs that use installed files.

**Cause.** Where the bundle was never installed, no ledger gives the output folder.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
