# After a restore, a withdrawal left untouched files

**Found by** a model testing backups, restores and sticks. The previous version counted as a user's work, and there was no go until somebody deleted it.

**Cause.** A tree's record was sought only in the state folder, although its signed head and index lie beside it.

**Fix.** That description serves as its record.

**Test.** `tests/system/test_travelling_drives.py`, `test_a_withdrawal_deletes…`. A test in `test_changed_choice.py` had expected such files to stay.
