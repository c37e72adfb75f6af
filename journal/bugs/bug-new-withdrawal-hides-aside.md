# `status` omits what a withdrawal set aside

**Found by** a model testing programs that use installed files.

**Cause.** Where the bundle was never installed, no ledger gives the output folder.

**Fix.** A withdrawal's ledger keeps the path.

**Test.** In `tests/system/test_withdrawn.py`, seen to fail without the fix.
