# `status` told the user to delete files that the peer was removing

**Found by** a model following the manual.

**How it showed.** For some seconds of a withdrawal, it listed the peer's own scratch names as left.

**Cause.** It took every file that it found for one that the peer had left.

**Fix.** While a running peer has recorded neither the end nor a problem, it says that the peer is removing them.

**Test.** `test_nobody_is_told_to_delete_files_that_the_peer_is_still_removing`.

**Cost.** None.
