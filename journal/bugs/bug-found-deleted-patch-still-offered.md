# A deleted patch was still offered

**Found by** a model testing the core.

**How it showed.** After `STATE/patches` was deleted on a running holder, its neighbour stayed at 0% and named it as a
culprit.

**Cause.** Neighbours were served by the file's name, and a failed read was checked by the open handle, which still read
well.

**Fix.** The check opens the file again, and a patch that has gone is closed.

**Test.** `tests/system/test_deleted_patches.py`.
