# On NTFS the name was missing in the first update after the upgrade

**Found by** a model testing backups, restores and sticks. Readers found nothing for about 2 ms.

**Cause.** The earlier release's link was moved away, and the fixed link made after a sync.

**Fix.** A link to a folder is renamed over.

**Test.** `tests/system/test_stored_cards.py`, `test_on_ntfs…`.

**Still so.** ntfs-3g's own rename has a far shorter gap, and NTFS has no other way to change a link. A link to a lone file is still moved away, since a program may have just saved over it.

**Expected to fail:** `test_name_gaps.py`, which seeks the rename and not the gap. It also shows the name missing after a kill in a database's switch.
