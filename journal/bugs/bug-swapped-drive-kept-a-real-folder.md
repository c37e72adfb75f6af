# A swapped drive kept a withdrawn folder that an early release had installed

**Found by** a model testing drives. The machine gave no go, but left `OUT/NAME` in place when the drive came back.

**Cause.** Releases before 0.3.0 left no word of a real folder's version. Its ledger had been closed while the other drive was in, and the copy in the drive's note was found only by a version folder's name.

**Fix.** That copy is also found by the dates that its version gave the files. As always, only files with the signed hash are deleted.

**Test.** `tests/system/test_swapped_leftovers.py`, the last. On exFAT through FUSE it has to pass a restart, like the other tests there.
