# Bug 10, in part: published and seed files were changed through links

**Found by** models testing the store and the upgrade, and one that read earlier reports.

**How it showed.** `OUT/NAME` was a symbolic link to a published folder or a seed, or was filled from one with `cp -al`. Files whose
dates were even seconds became read-only, and were linked into the installed tree.

**Cause.** The linker took any even second for the peer's own date, followed a link in the top's place, and then set the mode of
the shared inode.

**Fix.** It links nothing from behind a link, and no file with another name whose mode it would have to change. Those are copied.
I did not use the ledger's list of dates, as the review proposed: a peer that had lost its state would then need room for a
second copy of everything.

**Test.** `test_published_files_that_the_output_folder_links_to_keep_their_modes` in `tests/system/test_proof.py`.

**Cost.** An installed file that somebody made writable, and that the previous version shares, is copied once.
