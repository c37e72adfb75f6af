# Bug 8: progress went back to zero with another `--out`

**Found by** a model testing the documents' caveats. 11.8 MB of decoded bytes became 0, while they still lay in the old folder.

**Cause.** The keeper pointed the ledger at the new, empty staged tree and forgot the old one.

**Fix.** The ledger lists its *formers*: each earlier tree, with the segments that it holds. They are local copies for the download,
and their segments count in the totals until they are copied or found missing. An installed version moves in the same way, so its
totals no longer fall either.

**Cost.** A new ledger tag, 6, which older readers skip. The old tree stays, and the log says that it can be removed.

**Test.** `Places.AnotherOutputFolderCostsNoProgressWheneverThePowerIsCut`.

**Not chosen.** Passing the old tree as a local copy without recording it would lose it again at a kill during the copy.

## A drive that holds the state folder too

Started without its drive, the peer took a new identity and fetched everything into the bare mount point. The record of the drive was on
the drive. Now every command that writes to a state folder notes its mount point in the user's cache folder, and none makes a state
folder beneath a noted point that is not mounted. The test is `tests/system/test_state_drive.py`, which fails on 087e4df.

The peer exits, and does not wait for the drive. A user whose cache folder is on that drive, or cannot be written, is not protected.
