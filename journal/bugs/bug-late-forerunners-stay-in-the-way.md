# Unfinished versions kept the next one out

**Found by** mixed seeds 21 and 5127.

**How it showed.** The disk stayed too full, though the version would have fitted without them.

**Cause.** Scattered segments were counted in bytes, not blocks. A packet log that no ledger counted was offered, but
never removed.

**Fix.** Whole blocks are counted, and such a log goes.

**Test.** Mixed seed 21, and `Corrections.GetTheRoomOfPacketsThatNoLedgerCounts`.
