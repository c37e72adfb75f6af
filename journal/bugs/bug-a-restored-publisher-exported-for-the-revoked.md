# A restored publisher wrote a stick that a revoked laptop could read

**Found by** a model testing backups, restores and sticks. Its `fleet.toml` named the revocation, and `publish` refused.

**Cause.** `export` did not compare the fleet file with the state folder's records.

**Fix.** It makes the same check as `publish`.

**Test.** `tests/system/test_travelling_drives.py`, `…that_a_revoked_machine_could_read`.
