# Laptops stayed on a very slow cast beside a fast holder

**Found by** [a check of the promises](../design/testing/checking-the-fast-path.md). In the simulator, four laptops that lose 30% followed a holder with 60 kbit/s. A holder with 3 Mbit/s joined after 20 s.
None of 12 seeds finished 4 MB in 300 s, where 35 s would do.

| Cause | Rule | Median and worst |
|---|---|---|
| The fast holder found that unicast would do as well as its own cast, and stood back. But the slow cast went on holding unicast back | A holder that is twice as strong as a running cast takes it over, whatever unicast might do. A cast that does not pay then ends by itself | 43 and 140 s, of 12 seeds |
| The slow cast could afford a call only every 0.8 s. After one loss, members told the fast holder that they heard no cast | A member knows the strength of the cast that it follows | 45 and 91 s, of 24 |
| The crowd asked other holders ever more seldom: once in 15 minutes, after an hour | It asks at least every 4 s. A holder that has just found itself no stronger does not probe | 42 and 63 s, of 24 |

The first two rows had a limit of 8 s on that gap.

**What is left.** A fast holder that cannot cast on that LAN did not displace a slow one that can, until [a later fix](camp-stayed-on-a-slow-cast.md).

**Test.** `CastStart.LeavesAVerySlowHolderOnceAFasterOneJoins`.
