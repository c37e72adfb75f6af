# The records of a version that never began keep its successor out (open)

**Found by** mixed seed 55642 of the fault suite. Version 4 lacked 27 kB, and the ledger and index of version 2, which never had room to begin, took 29 kB.

**Cause.** Nothing offers those records as a spare, so they stay while their successor waits. The refusal names the right amount to free.

**Fix.** None yet.

**Test.** `Rooms.TheRecordsOfAVersionThatNeverBeganDoNotYetGoForItsSuccessor`, which is expected to fail.
