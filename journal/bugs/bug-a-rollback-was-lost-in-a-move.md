# A rollback was lost when the state folder moved

**Found by** a model testing backups, restores and sticks. The publisher sought its files at the old path, so the fleet kept the bad version.

**Cause.** The ledger has an absolute path, though those files lie in the state folder.

**Fix.** A ledger's reader finds them in the state folder that it was read from.

**Test.** `tests/system/test_travelling_drives.py`, `test_a_rollback_is_served…`.
