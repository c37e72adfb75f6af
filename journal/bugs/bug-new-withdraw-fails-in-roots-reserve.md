# `withdraw` failed while root's reserve was in use

**Found by** a model testing the store's fixes.

**How it showed.** On ext4 with 2 MB of the reserve used, another user's `withdraw` failed, though its 20 MB snapshot would have given room.

**Cause.** The spare that it frees goes to the reserve.

**Fix.** On a disk with a reserve, each publication also keeps six empty files that have blocks, and a folder. If the withdrawal still finds no room, it tries once more, and renames those into place where it would make new ones.
So it writes the usual records, and nothing that reads them has changed.

**Test.** `test_roots_reserve.py`.

**Cost.** 80 KiB for each bundle, and 70 lines. A bundle has that stock only from its next publication on.

| Not chosen | Why |
|---|---|
| Write the head over the spare, or into the list of stuck versions | Every reader would need to know of it, and nothing would record that it was signed here |
| Let `sudo` keep the right to use the reserve | It does nothing for other users |
| Remove the snapshot first | That lost the publisher's version before. See design/store/withdrawing-on-a-full-disk.md |
