# A download that an earlier release had only just begun goes to `_aside` (open)

**Found by** a model testing the clients. It killed a peer of 0.1.0 or 087e4df before the first commit of a download, and started this release there.
The bundle completes, but the unwritten files are reported as somebody's work, and kept.

**Cause.** Those releases wrote no staging mark, and the ledger has no stamp before the first commit. So nothing vouches for the tree, and it is pruned as a replaced one.

**Why it stays open.** A crash in a switch of 0.1.0 can leave an installed tree with a user's work under that same name, and if the ledger is then lost, the two cases look alike.
Trusting the tree would delete that work to save some junk. No fix was tried.

**Test.** `test_a_download_with_no_mark_and_no_commit_is_not_taken_for_work` in `tests/system/test_open_trees.py` is expected to fail. It lays such a tree down by hand.
