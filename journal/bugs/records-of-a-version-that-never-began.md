# The records of a version that never began kept its successor out

**Found by** mixed seeds 55642 and 91678 of the fault suite. In the first, version 4 lacked 27 kB, and the ledger and index of version 2 took 29 kB. In the second, the disk had no block left for a new head.

**Cause.** Nothing offered those records as a spare, and room was made only for a version that had its index.

**Fix.** Whenever a version lacks room, the records of earlier ones that have saved nothing go (`History::drop_empty`).

**Wrong guess.** That was not enough for 55642, which then lacked 6 kB. Its index of 16 kB is stored twice, and the suite's model allowed 16 kB for all of a version's records. The model now counts the index.

**Left.** If no such records exist, a disk with no free block takes no new head, though a hidden or unfinished tree could go. That is from reading the code.

**Tests.** `RecordsOfAVersionThatNeverBegan`.
