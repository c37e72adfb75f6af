# A narrow cast held up the segments that a wide one had begun

**Found by** a model testing a LAN whose paths all began to drop packets of over 1,280 bytes during a cast.

A narrow cast took over, and six laptops reached 98%. They then crawled, and in one run none had finished 100 s later.

**Cause.** The segments that were open had full symbols, to which a narrow cast can add nothing. Following that cast barred unicast, but for short rests.

**Fix.** A member does not follow a cast while all that it lacks was begun in other symbols. Three real runs then took 51 to 58 s, where five of six had not ended after 75 s.

**Test.** `NarrowPath.ThatNarrowsForAllDuringACastLeavesNoLongTail`.

**What is left.** If such segments fill the memory before the rest are open, the member still waits for the cast's patience to end. That was read, and not tried.
