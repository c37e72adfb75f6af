# `rollback` signed the bad files again

**Found by** a model testing the operator's tools.

**How it showed.** A bad version was hurried with `--priority`, without its `--no-compress`. `rollback` went back to the same files.

**Cause.** A change was told by the content hash, which depends on the packing.

**Fix.** It is told by the tree, the privacy and the hashes of the plain bytes. Where the cuts differ, the files are read. A version that changes nothing inherits the way back. So a version that only made a bundle public can now be undone too.

**Test.** `test_way_back.py`, and `GoingBack.PassesOverTheSameFilesHoweverTheyWerePackedOrCut`.

**Cost.** `publish` reads the last index once more.

**What failed.** The first fix trusted the notes of earlier releases, which may name such a version. A model testing it showed that, so `rollback` now compares the two itself.
