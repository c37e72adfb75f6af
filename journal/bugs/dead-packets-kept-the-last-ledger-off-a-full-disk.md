# Dead packets kept the last ledger off a full disk

**Found by** `PacketLogs.ThatFillTheDiskAreDecodedAllTheSame`, once smaller commits had moved the moment at which its disk filled.

**Cause.** Where the state and the output share a disk, dead packets were freed only while the missing segments did not fit. Here the last segments just fitted, and the ledger did not. The download waited for good, beside 4 MB of dead packets.

**Fix.** When the disk refuses a write, dead packets are freed first, on any disk with holes and in a log of any size. That removed two conditions.

**A wrong guess.** The smaller commits seemed to be at fault. They only showed it.
