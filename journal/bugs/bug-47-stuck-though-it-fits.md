# A bundle that fitted was stuck

- **Found by:** models testing the store, publishing, and the code's assumptions.
- **Showed:** On exFAT a large file needed twice its size. A pulled drive stayed stuck, or could not be mounted again. A
  Btrfs subvolume was taken for the drive. An import was blocked by the download that it replaced. Two half-done bundles
  blocked each other.
- **Cause:** Blocks that exFAT takes ahead were counted twice. The survey resumed inside a folder that had gone. The
  handle for `syncfs` and the staged files stayed open. Any change of device counted as a mount. The import gave up
  before the store tried again. Room is reserved only in memory.
- **Fix:** When room is short, `Footprint` counts what the files have taken. The survey starts again when a name has
  gone. The handle and the files are closed when the drive goes. A drive must be a mount point. The import lets the
  store try again.
- **Wrong guess:** Closing the handle seemed enough, until the new test found the staged files open. Committing an
  installed copy as well erased the reason that `status` shows.
- **Test:** Five tests in `test_claim.py`.
- **Cost:** None measured.

## The two bundles

Neither may give up its progress, so once the room has gone nothing helps. It must be taken beforehand.

- **Fix:** While several versions are being staged, the file `OUT/.kestrel/room` takes the blocks for the rest of the one that needs least.
  `Room` counts them as free. They are given back as the writes come to need them, and all at once when only one reservation is left, as
  happens when another program fills the disk. The file outlasts a stop, and the next start gives it back.
- **Rejected:** `fallocate` of the staged files themselves costs a call for each file, takes blocks that a reflink would not need, and leaves
  them with a version that is overtaken. To fetch one bundle at a time would make an urgent one wait.
- **What cannot be fixed:** A program that goes on filling the disk takes what is given back, just as it stops a single download.
- **Tests:** `tests/system/test_room.py`, of which three were seen failing. The fourth guards against a ballast that crowds the downloads out.
- **Cost:** Other programs see the room go earlier. A stopped peer keeps it until its next start.

## Where no blocks are given ahead

FAT, exFAT, NTFS, FUSE and SMB had no ballast, so both bundles still waited there.

- **Fix:** The ballast is written, four bytes of noise for each byte that is staged. Writing it at once would hold every bundle up for minutes.
- **Test:** `..._with_no_blocks_ahead_when_the_room_for_both_is_taken`, on exFAT and NTFS through FUSE. It now waits for a third of the bytes before it
  fills the disk. Both cases fail without the fix. FAT and SMB were not tried.
- **Cost:** While two bundles are fetched to such a disk, up to the size of the smaller one is written once more, and again after each restart.
  Until about an eighth of both has come, the ballast is not whole. FAT32 limits it to 4 GiB.
- **Still open:** If the disk is filled before that, both bundles still wait. `test_open_places.py` shows it.
