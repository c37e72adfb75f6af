# How long a queue a downlink keeps

All figures are simulated.

**The problem.** [The second controller](second-rate-controller.md) aimed every downlink at 37 ms, since it measures its queue on top of the
least of its parents'. A link that holds 20 ms never gets there. A timeline of one with jitter, which hides skew, showed 7.5% dropped from start to end.

| Target | 21 laptops at 40 Mbit/s, 40 MB: median peer over its bound | One laptop behind CoDel: dropped | One behind 20 ms with jitter: dropped |
|---|--:|--:|--:|
| 37 ms | 1.137 | 3.2% | 7.1% |
| About 5 ms | 1.149 | 2.0% | 13.8%, and 0.5% after the fix below |
| **37 ms only as far as the parents say that they queue** | 1.137 | as the row above, by construction | likewise |

The 13.8% was a surprise. Jitter made a receiver think that others filled its link, so it left the queue to its senders and read zero.

**What the short target broke.** A low-orbit path's delay wanders by a few milliseconds, which then passed for a standing queue. The
worst of 20 seeds took 2.0 times the bound, against 1.16. Our first guess, slow growth after a false alarm of overflow, was a real fault
but left 1.86. A downlink now aims at 25 ms while its batches pass well faster than its throughput, which gave 1.18. It also took the last peer on stalling
networks from 1.088 to 1.046 times the median one, at the 90th percentile.

That rule left TCP 19% of a link with a 20 ms queue, where it had 55%. Ending it after a second overflow left 33% on the worst seed. Ending it
on a clean link that has overflowed left 50%, and was kept.

**What failed.**

- Never aiming above 60 or 80% of the longest queue seen. A fleet of five rough kinds of link then took 1.44 against 1.32, and dropped no less.
- A lower limit on the margin, 20 ms for 50. A crowd on one channel dropped 9.9% against 13.4%, but a cellular link took 1.148 against 1.123.

**Left.** The matrix's policer and short queue drop 8%, and one channel with no cast 16%.
