# A listener with a tight disk dropped every packet of an urgent bundle

**Found by** a model testing broadcasts. While 150 MB were arriving on a disk with under 128 MB to spare, a bundle of 1 MB did not come in 150 s.

**Cause.** The large bundle's unfinished segments had all the memory that is meant for such. So the small one's packets were sent to the disk, which had no room for them.

**Fix.** Every bundle may keep 8 MB in memory, from the half that is kept for segments which a sender has whole. The script now takes 1.5 s.

**Cost.** None seen. The limit on memory is unchanged.

**Test.** `tests/cast/broadcast_spool_test.cpp`.
