# An export that an update overtook blamed a file

**Found by** a model that recorded fleets under faults.
It failed with "has become shorter", and left a folder that made `import` exit with 1.

**Cause.** The export read `OUT/NAME` by the index of the version that had just been replaced.

**Fix.** After a failure it reads the records again. If the version has changed, it removes its unfinished folder and writes the new one.
After three such tries it says that updates are the cause.

**Test.** `test_an_export_that_an_update_overtakes_writes_the_new_version` in `tests/system/test_stick.py`, which fails without the fix.
