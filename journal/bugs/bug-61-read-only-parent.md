# Nothing arrived beneath a read-only mount

- **Found by:** a model checking the code's assumptions about the system.
- **Showed:** With OUT a writable mount beneath a read-only one of the same disk, every sync failed as read-only.
- **Cause:** The descriptor kept for `syncfs` was also asked whether the disk is read-only, and it was of the parent's
  mount.
- **Fix:** The folder that is synced is asked.
- **Test:** `test_claim.py::test_a_writable_mount_beneath_a_read_only_one_is_filled`.
- **Wrong guess:** The test's first form passed without the fix: a few files are synced one by one.
- **Cost:** None.
