# Bug S1, second cause: a relay's cast of an update crawled

**Found by** a model testing the first fix of S1. Seed 217 still had only 6% of 21 MB after 110 s, on a sound 20 Mbit/s path.

**Cause.** A member's report has room for about sixty needs, and always began with the same lists of chunks. The relay held none of those
segments, and never heard that the few which it did hold were needed. One segment came every 11 s.

**Fix.** While the caster is idle, a long list of needs starts at a random place. We know of no cost.

**Test.** `Member.TellsAnIdleCasterAllItsNeedsThoughNoReportHasRoomForThem`. Seed 217 failed in 4 of 4 runs before, and settled in 10 to 12 s in 3 of 3 after.

**Wrong guesses.** One passing run of seed 217 was taken for proof of the first fix. The relay had been frozen just before, so we blamed its
rate controller, but a trace showed full rates. The camps that we made in the simulator did not show it.
