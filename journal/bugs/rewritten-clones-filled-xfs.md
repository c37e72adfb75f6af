# A kill during a correction filled an XFS disk

**Found by** a model testing the core, with random corrections on tight disks. Five of sixteen timed kills then left a laptop at "disk full" for five minutes, though the version fitted.

**Cause.** A start writes again what the last run had written and not recorded. A correction had cloned those files, and XFS copies a shared block in units of 128 KiB. So each file of 266 kB took 384.

**Fix.** On XFS such a segment is cloned again, if its origin is still sound.

**Test.** `StagedSegments.ThatACorrectionHadClonedAndNotRecordedAreClonedAgain`.

**Cost.** One more read of those segments, on XFS.

**A wrong guess.** Blocks beyond the end of growing files were blamed first. Those came to about a megabyte.

**Seen once.** XFS had given a forerunner's log of 5 MB 13 MB of blocks. Only its length counted as spare, so the correction waited. Six tries did not repeat that.
