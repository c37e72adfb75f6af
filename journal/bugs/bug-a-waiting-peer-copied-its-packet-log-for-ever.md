# A peer that waited for room copied its packet log for ever

**Found by** a model testing full cards. No release had it.

**How it showed.** On exFAT and NTFS, a blocked peer wrote and synced its whole log three times a second: 25 MB in 10 s, for a log of 0.8 MB.

**Cause.** Where there are no holes, each check for room copied the log if it had any dead byte. But a copy ends with the record of its own sync, which is dead.

**Fix.** A copy must free more than a block.

**Test.** `PacketLogs.AreNotCopiedAgainWhileTheyWaitForRoom`.
