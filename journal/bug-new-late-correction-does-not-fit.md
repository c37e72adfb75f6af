# A late correction never fitted

**Found by** a model testing the core. A laptop with room for 1.5 bundles had 60% of version 1 when 40 bytes were corrected. It installed version 1, and was then too full for good.

**Cause.** Whether a version is worth finishing took no account of room.

**Fix.** It is not, if both versions would not fit whole, unless versions keep coming that keep nothing of the last. The case takes 17 s.

**What failed.** The test passed while the finder's script still failed, since the daemon read the free space only for a watcher.

**Cost.** The free space is read every 10 s during a download. The guess ignores files that two versions share, so a laptop may skip a version that would have fitted.

**Test.** `NearlyFinishedVersion.IsNotInstalledWhereItsCorrectionWouldThenNotFit`.
