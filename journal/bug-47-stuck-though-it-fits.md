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
- **Still open:** The two bundles. It needs `fallocate`, or one bundle giving up its progress. Not tried.
  Giving up progress is ruled out. A reservation that is only in memory is given up already when it no longer fits, and
  frees no block. So only blocks that are taken ahead can cure it. `Room` would have to stop counting them twice, and
  they would have to be given back for a version that is overtaken, and not be taken where blocks can be shared.
  `test_open_setup.py` shows it.
- **Wrong guess:** Closing the handle seemed enough, until the new test found the staged files open. Committing an
  installed copy as well erased the reason that `status` shows.
- **Test:** Five tests in `test_claim.py`.
- **Cost:** None measured.
