# A block that a saved segment had begun was asked for again

**Found by** mixed seed 58401 of the fault suite. A version lacked 111 kB, had 222 kB free, and waited for 225 kB.

**Cause.** A missing segment counts the blocks that begin in it. Its last block is there already if the next segment has been written, so each gap counted a block too many. That shows most with the suite's tiny segments.

**Fix.** Such a block counts among what the files have taken ahead.

**Test.** `Rooms.ABlockThatASavedSegmentHasBegunIsNotAskedForAgain`.

**Cost.** Only a version that would not fit otherwise makes that count. The first test passed without the fix, since a restart shortens the ledger and so frees room.
