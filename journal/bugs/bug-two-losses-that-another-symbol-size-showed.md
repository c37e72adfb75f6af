# Two losses that another symbol size showed

The store's tests build their versions with symbols of 1,152 bytes. With 1,376 the segments fall elsewhere, and three tests failed.

**A recorded file lost its name.** After a restart, the links that an earlier process had made counted as new names. A failed sync then had each moved away and back.
If the second move failed too, the file was gone, and its segments were discarded and fetched again. A link that is found in place is no longer new.

**A power cut gave room back to the wrong version.** The holes that were made in an unfinished version were never synced. After a cut it had those segments again, the disk was full,
and the correction got room only by discarding all of it. The holes are synced now.

The third failure is only a cost. A peer that finds unrecorded copies reads them once more, which takes it past that test's bound on the bytes read.

**Found with 6,000 seeds of the flaky disk, in place of 100.** A power cut brought back a replaced version's staged tree without its ledger, and the peer reported that version again with less progress.
A tree that the installed version replaces is no longer taken up.

**Found by a mixed seed: a correction that never began.** On a disk like FAT it took over the earlier version's file, whose blocks it could only estimate by samples, and was then refused for good.
The one attempt to free unrecorded blocks had come while the move was unsynced. It is now made again afterwards. A test of the same kind shows it; the seed itself no longer replays.
