# Packets in memory were lost at a pause, or when two bundles were corrected

**Found by** a model testing saved progress, which saw the first once and read the second.

**How it showed.** A paused peer had 0.7 MB unsaved after 9 s.

**Cause.** The assembler saved nothing for a version that takes no data. It also kept the pieces of only one replaced
version, of whichever bundle.

**Fix.** It saves while paused, and keeps such pieces for each bundle.

**Test.** `Assembler.SavesWhatCameJustBeforeAPause` and `KeepsThePiecesOfTwoBundlesThatAreCorrectedTogether`. Both
failed before. Neither case was repeated on real processes.
