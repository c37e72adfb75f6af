# One copy into a site on a channel, with no cast

**The problem.** With the second controller, 1.9 copies crossed into a camp of eight on one channel, and 21% of what was sent was dropped.
We guessed that [the test for a channel](../../bugs/bug-57-extra-copies-and-useless-packets.md) was tuned to the old queue. A trace showed that it fired within 1.5 s.
The members took each other for TCP, and each claimed 44% of the channel. The gateway's share then looked like a thin uplink, so it was deposed
again and again, and each new gateway tried second copies.

Simulated medians of four or eight seeds. Each row adds to the one above.

| Change | Copies | Dropped | Last over the bound |
|---|--:|--:|--:|
| None | 1.87 | 21% | 1.19 |
| Members divide one share beside TCP | 2.75 | 15% | 1.20 |
| A gateway is judged by the rate of its queued batches | 2.49 | 1.7% | 1.11 |
| Its share still counts as what it achieves | 1.58 | 0.3% | 1.10 |
| That rate corrects a probe taken in a crowd, and an unused uplink has achieved nothing | 1.09 | 0.4% | 1.10 |

Halving the queue that shows a channel gained nothing. Never competing inside a site was not built, since one download on the LAN could then starve it.

**A site with no gateway.** Members with thin uplinks all stand with a guessed score, which their probes then lower. A fallen score dropped off the list and so was
never passed on, and each member waited for the others, for 5 s in the traced run. Leaving oneself off one's list now demotes one. With two smaller changes, that took
the matrix's `thin_uplinks` from 1.37 to 1.30 at the 90th percentile.
