# A bundle that could not fit wiped another's patches

**Found by** a model testing saved progress. A model testing the core found that one bundle is enough.

**How it showed.** An update of 6 MB started again as one of 60 MB, with over 300 MB free.

**Cause.** Patches and previous versions went whenever a shared count of refusals rose. That said neither who was short
nor by how much.

**Fix.** Each owner offers what it could delete to `Room`, which calls for the least useful offers, and only if a
refused claim then fits. What is still in use goes only for its own bundle, and last. The count is gone.

**Test.** `test_a_bundle_that_cannot_fit_leaves_another_its_patches`, `PreviousVersions` in `tests/store/room_test.cpp`,
and `Corrections.ThatCannotFitAnywayDeleteNothing`.

**Cost.** One more look at each file of a previous version.

**What failed.** A model testing the fix found that the first measure of a previous version was wrong both ways. It
counted a user's files and shared blocks, so `status` asked for too little. It left out files that an unfinished version
had linked, so an update stayed stuck. Tests for a user's files and for links are in the same file.

**What is left.** A previous version is measured by the lengths of its files, so one with holes or shared blocks may go
in vain. Patches still go when under 1 MiB is free, even half-fetched ones.
