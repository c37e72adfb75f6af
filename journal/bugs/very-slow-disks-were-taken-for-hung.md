# Very slow disks were taken for hung ones

**Found by** models testing weak machines. A disk that wrote under 0.6 MB/s was called stuck, and a source that read under 0.2 MB/s delivered next to nothing.

**Cause.** A segment was read in one call, and both the store and the uploader timed it. A commit was never under 8 MiB.

**Fix.** Reads go in calls of 128 KiB, each of which counts as progress. The uploader's own timer is gone: the store alone says what has hung. The first commit takes 1 MiB, and none is planned to take over half of the store's patience.

**Tests.** `Build.ASlowReadIsNotTakenForAHungOne`, `AVerySlowDisk.IsNotTakenForOneThatHangs` and `UnsyncedDataOfASlowDisk`.

**Cost.** One more commit in each download.

**A wrong guess.** Any commit could size the next. One of 10 kB took no time, and allowed 8 MiB.

**What is left.** One segment is the least that is synced, so a disk that writes under 0.2 MB/s can still be called stuck. So, for one commit, can one that falls at once from full speed to under 4.5 MB/s.
