# A crowd floods its own channel

Figures are simulated, as the last peer's time over the bound.

**The problem.** Seeds 2029 and 2039 of `bench/uneven` took 2.94, and did not finish in four times the bound. Each has 45 or 92 laptops on one
channel with no cast, and a queue of 15 to 19 ms. Release 0.3.1 floods there too: it dropped 71% and 87% in the first 20 and 40 s.

## Why nothing backed off

A trace of every controller showed three blind spots.

- The queue is full from the first handshakes on, so a path's least delay already holds it. What is left is under the target.
- A batch has two or three packets, and each meets the same full queue, so there is hardly any skew.
- A cut for a shortfall is tried for 1.2 s. One laptop's cut changes nothing, so it takes the loss for its radio's, and grows again.

The flood then feeds itself. A queue that counts bytes lets small packets in, so reports took half of the channel in 2039, and the size check
took paths for narrow and sliced their data. Members that fell behind tried outside, and their site's link dropped 86%, the gateway's data included.

## The rule

A member that has lost over 38% in the last 3 s takes only a part of the rate that its batches show. Each further 9% divides that part by a quarter of the
number of its mates. All go by the same law, so none needs to see an effect of its own. The law also binds what a member fetches from outside,
unless it is the gateway, and its news.

Only mates count that fetch by unicast too, and are at most a tenth ahead. So one laptop with a bad radio is free once it lags that much.

| 2039, each on top of the last | Share delivered in 40 s | Dropped |
|---|--:|--:|
| As it was | 0.21 | 80% |
| Instead: never narrow a path (not kept) | 0.33 | 85% |
| The law, inside the site | 0.34 | 69% |
| Also outside, and for news | 0.40 | 47% |

| Fleet | Before | After | Seeds |
|---|--:|--:|---|
| 2029; 2039 | 2.94; unfinished | 1.30; 1.70 | Tuned on |
| 32 laptops, 26 Mbit/s, a queue of 19 ms | 1.24, 3.59 | 1.23 to 1.32 | 2 before, 4 after |
| 45 laptops, 60 Mbit/s, 19 ms | 2.65, 2.85 | 1.18 to 1.25 | The same |
| 60 laptops that lose 20%, 26 Mbit/s, 12 ms | Unfinished | 1.33 to 1.40 | The same |
| 24 on a switch that lose 35% in bursts | 1.46 | 1.45 | 4 |
| 24 on a switch, of which half lose 90% for 2 s | 2.19 | 2.13 | 4 |
| 20 on a switch, and one that loses 58% | 1.23 | 1.28 | 2 |

With every mate counted, a small fleet like the last took 5.4. Beginning at 30% with a steeper law gave 1.39 and 1.58 on the two seeds, against 1.23 and 1.61 from 35%.
It begins at 38% so as to stay clear of links that lose 35%.

## What is left

- The law needs loss to act on, so such a channel still drops about half of what it is offered. In this model a dropped packet takes no air.
- In 2039 a quarter of all bytes are control traffic. Each of 92 laptops meets 40 others, for a bundle of 2 MB.
- A large site in which every laptop really loses over 40% is now slower than its links allow. That was not measured.

## On fresh seeds

Ten fleets of `bench/uneven` from 3101 on have at least twelve laptops on one channel. None of them floods as badly. They took 1.30 on average at b0f73029,
and 1.27 with this rule and other changes of the same day. The one that dropped most went from 1.42 to 1.31, and none got worse by more than 0.03.
