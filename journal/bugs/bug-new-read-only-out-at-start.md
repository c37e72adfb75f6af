# A peer would not start on an output folder that had become read-only

**Found by** a model testing the store. The drive was remounted read-only, as after an error. A running peer names that and tries again,
but a starting one exited with 2, and so left the fleet.

**Cause.** The check that refuses a wrong `--out` at the first start ran at every start, and so did the demand for the folder's lock.

**Fix.** A peer that has used the folder before starts, and waits for the lock as it does for a drive that is away.

**Test.** `test_a_peer_starts_though_its_drive_has_become_read_only` in `tests/system/test_claim.py`, which fails without the fix.

**Cost.** Without the lock it serves nothing from there, until the drive can be written again.
