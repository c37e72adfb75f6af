# Each withdrawal took two seconds of every round of a broadcast

**Found by** a model testing the core. After 40 withdrawals, 2 MB at 20 Mbit/s took 82 s.

**Cause.** A withdrawal counted as a whole version. So it got a pass of at least 2 s with nothing else on the air, and as the smallest it went first.

**Fix.** Withdrawals go with the other heads that no pass carries, beside the data. The four that came last have every other turn, so a long history does not delay a new one.

**Test.** `Broadcast.IsNotHeldUpByWithdrawalsAndTellsOfANewOneAtOnce`.

**Cost.** Those heads take up to 1% of the rate. So at 64 kbit/s one goes out only every few seconds, where a withdrawal's pass repeated it each second. A listener that had missed 21 withdrawals then took 165 s to hear them all, against 40 s before. At 4 Mbit/s it took 4 s.

**Open.** Each small bundle that stands still takes 2 s of a round, since a listener needs time to open a version. `Broadcast.IsStillHeldUpByManySmallBundles` is expected to fail.
