# A save by rename closes the signed file

**Found by** a model testing programs that use installed files.

**Cause.** The mode of the program's own file is taken for the owner's wish.

**Fix.** None yet, for lack of time.

**Test.** An expected failure in `tests/system/test_open_replacing.py`.
