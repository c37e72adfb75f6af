# The limit of ten copies went by dates

**Found by** a model that followed the leads of those testing the store and users' programs.

**How it showed.** Another user's file changed 14 times, with dates before its tree's, and `_aside` got 14 copies.

**Cause.** A copy counted as one from this tree only if it was dated after the tree's stamp. Any program can choose that date.

**Fix.** A memo beside the tree names the folders that have had copies from it, and only those count. To count every folder with a file of that name
would need no memo, but ten earlier versions would then leave the next with no copy at all.

**Test.** The last of `tests/system/test_aside.py`.

**Cost.** One small synced file for each copy.
