# On FAT, a file that a correction had taken over still counted, and a kill lost it

**Found by** the fault suite, on mixed seed 31336. A model that read the code suspected the loss.

**How it showed.** After a fallback the store reported 251,464 decoded bytes, of which 16,580 could be read. And a kill while the correction shifted the
file's segments cost all that had yet to move.

**Cause.** `Stager::take_over_files` left the old ledger as it was. After a restart it looked for the file only in the old tree.

**Fix.** The old ledger gives up the file's segments once they have been shifted. Until then it tells a restart where they lie, and that carries on.

**What failed.** Changing the ledger straight after the rename left a restart nothing to go by. And the search for chunks in that file had rested on the wrong
ledger, which `ScatteredCorrections` showed. A missing file on FAT now counts as a remnant.

**Test.** `Corrections.UncountAFileThatTheyHaveTakenOverOnFat` and `KilledCorrections.GoOnShiftingAFileOnFat`.

**Cost.** One more save of a ledger. A kill can still cost the one segment that was being written over itself.
