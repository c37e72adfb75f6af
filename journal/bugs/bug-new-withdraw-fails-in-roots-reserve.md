# `withdraw` fails while root's reserve is in use (open)

**Found by** a model testing the store's fixes.

**How it showed.** On ext4 with 2 MB of the reserve used, another user's `withdraw` failed, though its 20 MB snapshot would have given room. It also deleted other bundles' spare files and chunk lists.

**Cause.** Our fix afd78d94 removes a publication's bytes only where the disk takes a file. We kept it, since the old bug lost the publisher's version.

There was no time for a fix or a test.

**Expected to fail:** `test_roots_reserve.py`, which came later.
