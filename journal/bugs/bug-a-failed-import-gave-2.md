# A failed `import` or `export` gave the code of a useless stick

**Found by** a model testing backups, restores and sticks. On a full disk both gave 2, where the manual says 1.

**Cause.** If nothing was carried, every failure but damage gave 2.

**Fix.** A fault of a disk, a stick or a program gives 1. So does an export that lacks a version.

**Test.** `tests/system/test_import_like_a_peer.py` and `test_full_stick.py`, which had expected the 2.
