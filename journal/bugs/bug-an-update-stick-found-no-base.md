# An update stick found no base that the machine had

**Found by** a model testing backups, restores and sticks. The base was known only to the drive, or was a seed, or the drive had gone back to it.

**Cause.** `import` went by the ledgers, and the store builds only on the last version that it has had whole. It used no patch in a repair.

**Fix.** One function finds the base in what the drive shows or the records name, and hands it to the store.

**Test.** `tests/system/test_import_like_a_peer.py`, `test_an_update_builds_on…`.
