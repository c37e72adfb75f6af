# Stations that stayed on thin parents

Figures are the last peer's time over the bound, and simulated unless said.

## The problem

One real run of `hub` in three left a station unfinished, beside an idle source. The simulator shows it once the hub restarts. `hub with faults` has stations of 0.5 Mbit/s up and a bundle of 12 MB.
The source is down for 3 s and later stops for 2 s, and some stations are cut off or killed. The bound allows nothing for that. With 180 stations, the last took 92 s and the median 59 s.

A trace of each station's parents showed five causes.

1. **A station took its thin parents' queues for its own,** and its budget fell to 70 kB/s of 3,100. Parents' shares went by that budget, so the source got a seventh. At 12 kB/s it sends no pairs of packets, and nothing timed the link again.
2. **The hub turned over half of the stations away,** though the others could pass on only 62 kB/s each. That sent them to thin parents.
3. **Round trips were timed through the station's own full uplink:** 231 ms for 70. A thin neighbour then seemed to lie on the way, and one that was not yet measured counted as unlimited.
4. **A finished neighbour that promised 60 kB/s "had room",** so a source that seemed much further was dropped.
5. **An idle source does not report,** so stations went by what it had promised when it was full.

## The changes

`hub with faults` with 50 stations, on twelve seeds that were also used to choose.

| Rule | Median | Worst |
|---|--:|--:|
| Before | 1.55 | 1.70 |
| 1 alone. Shares go by the ablest parent | 1.50 | 1.57 |
| 2 alone. A holder takes children until each gets no more than the middling one can pass on | 1.41 | 1.69 |
| 3 alone. An unmeasured relay counts by its promise | 1.54 | 1.71 |
| Those three | 1.41 | 1.75 |
| All but 3. Room means a parent's share, and a promise that is 3 s old gives way to half the holder's uplink | 1.41 | 1.47 |
| **All** | 1.41 | **1.45** |

The rules for 4 and 5 were not timed apart. With 180 stations, two seeds went from 2.08 and 1.60 to 1.49 and 1.38. `hub` itself took 1.14 to 1.16 on ten fresh seeds.
On the link bed it took 1.19, 1.26 and 1.32 on four shared cores that were 73, 78 and 90% busy. With half the stations and half the port it took 1.15 and 1.16.

## Three more, from uneven fleets and gateways

| Cause | Rule | By itself |
|---|---|---|
| With no cast, all 15 members followed their gateway at 0.9 MB/s while 5 entered the camp. They lacked the same, fell behind, and fetched copies of their own | A gateway takes only as many members as it can keep level, and at least four. Members that have not timed their links count as wanting all | 2.0 to 2.4 on three seeds of four, and now 1.25 at worst of six. `uneven` 5010 went from 1.51 and 1.64 to 1.31 and 1.33, with all rules |
| A scarce source gave first copies to children that lost 35%, beside some that lost nothing | A carrier must get 85% of what the best one gets | `uneven` 5026: 1.61 to 1.32, but 1.49 in the final tree. 5002 did not move. One run each |
| Siblings came on top of ten parents, with no limit on parents that turned into siblings | They count among the ten, and eight are kept | 16 to 18 parents fell to 12. With casts, the median took 23.5 s against 23.8 and the last 25.9 against 25.5 (means of four seeds) |

The last may have a cost. In camps of three with no cast, one with two gateways ends late. That took over 38 s, not 34.5, on four seeds of seven, against one of six without the rule. I did not find out whether the rule is why.

On 16 fresh seeds of `bench/uneven` the median went from 1.19 to 1.16, and the worst from 1.59 to 1.67. Other changes had landed by then. That worst is a crowd on one channel with no cast, where 70% is dropped.
`origin`, `thin`, `uplinks`, `stragglers`, `churn` and `blackout` moved by under 0.05 (one or two seeds each).

## What failed

| Tried | Result |
|---|---|
| End the requests of thin parents once a holder with room fills the link (`KE` in [the patch](thin-parents.patch)) | 100 thin laptops had 5 to 8% more after 30 s, and gained nothing later. The source sent 12% more, and one seed of `fleet/heavy_loss` dropped 8% |
| Fewer places at a gateway, with nothing else | One lucky run gave 1.35, and I believed it. Four seeds of a like camp gave 1.5 to 2.3, since all members get in before the first has made a grant |
| Turning the surplus members out afterwards | 1.41, where keeping them out gives 1.24 |
| A carrier needs only half the source's uplink (`KU`) | 1.38 on seed 5026, and nothing beside the rule for loss |

## Left

- Round trips are still timed through a peer's own full uplink, so a thin neighbour can pass for a relay until a scout has looked beyond it. That took over 10 s in one trace.
- Finished relays that are full still hide idle sources. Looking past them (`KC`) took the median peer of seed 5013 from 69 to 54 s, and the last from 89 to 98 (one run).
- Thin uplinks drop 30 to 60% of what they send in their first seconds.
