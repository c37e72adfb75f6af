# Keeping a hub full

Figures are the last peer's time over the bound. Real runs shared their cores with other work. Simulated ones are single seeds unless said, and were tuned on.

## The problem

On the link bed's `hub`, real stations took 2.05 and 2.73 times the bound, and once did not finish. The simulator gave 1.16. On five cores I got 1.47, and traced
each peer's controllers once a second.

| Seconds of that run (bound 45.3) | The source's port | Why |
|---|---|---|
| 0 to 4 | Filling | Handshakes, and the ramp |
| 4 to 35 | About 95% busy, but for the wrong stations | From 13 s it had 24 places, not 130, and it turned out a third of its children |
| 35 to 52 | 55 to 80% busy | The near stations were finishing. Far ones gave it grants of a tenth of their links, or were no longer its neighbours |
| 52 to 67 | Falling to 3% | The last ones fetched alone, at their own links' rate |

## The causes

1. **One station went over to TCP.** Its thin parents had flooded their own uplinks, which it took for a policer. Packets of a stream come in clumps, so its link
   seemed to have gigabytes. The source's places went by the *mean* link, and collapsed for exactly as long as that stream lasted. The simulator's peers never dialled streams, which is why
   it disagreed. `kestrel-sim` now does.
2. **Grants were shared evenly among parents.** A parent of 10 kB/s held as much as the hub until it was seen to leave that unused, which takes seconds. One station had a budget of 1,178 kB/s, and granted the hub 132.
3. **Those furthest behind could not win a place.** A stronger claim got in only up to 1.25 times the places, and a full hub always stands there. It also parted from the stations that it had refused, and later
   turned them away because finished children filled its 64 neighbours.
4. **A restarted hub took itself for a scarce source.** It forgets what it has given, and a budget that was still growing counted as a full uplink. So it refused second copies, and the budget had nothing to grow on.
5. **Weights did nothing where the processor was the limit,** since each round served every child.

## The changes

`half` is `hub` with half the stations and half the port. `many` has that port, 200 stations and 12 MB.

| Change | By itself, simulated |
|---|---|
| Places go by the median link. Only a first contact's own flow can speak for TCP, and TCP is left once it is no faster | Not timed alone. With the next two rows, the real run took 1.19 |
| A parent that can bring under a tenth of the budget gets a share by the square of that. A much thinner flow's drops are not this link's | `half`: 1.35 without the shares, 1.13 with |
| A poll ends after 1,024 packets, so those who lack most go first | `half` with a quarter of a core, three seeds: 1.26 to 1.28 without, 1.21 to 1.22 with |
| A claim three times the last one in the places always gets in. A hub keeps three neighbours for each child, and a referred caller insists | With all the rest, `many` went from 1.96 to 1.30 to 1.36 |
| An uplink is scarce only once it has met a queue. A young path borrows others' queue only in their direction. A new flow's limit starts from its grant | Together, `half` killed for 2 s: full again after about 5 s, not 11, and 1.42 fell to 1.22 to 1.32 |
| A site's member that stops competing goes back to its earlier rate | One fleet of `bench/uneven`, eight seeds: the worst went from 1.47 to 1.25. It had stood at 3 kB/s, and took 25 s to recover |

Two first versions did harm. Shares in proportion, under a quarter of the budget, raised the waste of `relaying/satellite` from 0.45% to 0.7%. Using the hub's bar for peers with few children raised the wait in
`uneven_uplinks` from 84 to 96 ms. It is now 88.

## Two thousand children

`bench/hub --real 0 --light 2000 --mb 1000`, with two cores for the hub and three for the children. One run each.

| | Gbit/s | Loop, ms/MB | Memory, MB |
|---|--:|--:|--:|
| Before: 1,800 children at once, since only the link could make it full | 3.0 | 1.81 | 1,116 |
| No more children while the loop is strained; flows found by id; upkeep and news paced by their number | 5.0 | 0.42 | 638 |
| The same, but only while it also falls short of its grants, or thin children would starve it | 3.9 | 0.74 | 803 |
| **The same, going by the last 5 s, and shedding slowly** | 4.3 | 0.43 | 536 |

In the third row, one easy second let in four times as many for good. A hub also saves its contacts whenever they have doubled, so that it has children to dial after a kill.

## Afterwards

Real runs of `hub` on shared cores. The port needs about four cores here, so most of these were short of processor time.

| Cores, and how busy | e70d9b1f | After the first three changes | 61592d83 |
|---|---|---|---|
| Five, 74 to 80% | 1.47 | 1.19 | Not run |
| Five, 87 to 99% | Three unfinished at 2.0, and 16 went to TCP | Not run | 1.52 and 1.56, with medians of 1.21 and 1.32 |
| Three, 87 to 98% | Not run | One unfinished at 2.2 | 1.77, with a median of 1.69 |

No station went to TCP with 61592d83. But in both runs on five cores, a few far stations got next to nothing until 40 s. I did not trace that, and other changes to membership had landed by then.

60 fresh seeds of `bench/uneven` (2001 to 2060) gave a median of 1.21 and a 90th percentile of 1.51. Seeds 2029 and 2039 were unfinished after 200 s, at about three times the bound. They and 2043 (2.01) have a crowd on one channel with no cast,
where 60 to 80% of all bytes are dropped. e70d9b1f drops as much in their first 25 to 40 s. Seed 2019 took 2.87, and 2.38 with e70d9b1f. That commit gave 1.17, 1.48 and at worst 1.79 on 40 other seeds, so the two sets cannot be compared.

## What failed

| Tried | Result |
|---|---|
| An uplink overlooks the queue of a child whose link is under half of the best batch lately ([patch](keeping-a-hub-full.patch)) | One fleet of 17 went from 1.50 to 1.31, but others from 1.32 to 2.59 and from 1.30 to 1.53. I suspect that a queue at a faster link closes a batch up |
| The same, going by what it has delivered | 1.24 against 1.23, as means of 21 runs |
| A member claims a whole share beside TCP while it also fetches from outside | 1.23 against 1.18, as means of 16 runs |

I first blamed clumps from the link bed's switch for the collapse of places. Stalls in the simulator changed nothing, and the trace showed no such link among the UDP flows.

## What still stands in the way

- **Thin children.** With 2,000 of 2 Mbit/s, the loop costs 2.2 ms/MB and no function has over 4% of that. One loop therefore gives under 4 Gbit/s.
- **The worst fleets of `bench/uneven`.** Of the eight worst in 40, two have a loose bound, which counts a camp's LAN among the fleet's uplinks. In two, a thin source sends 1.75 copies where the bound allows 1.25, since most of its children lose more than the best one.
  Four have a camp behind a thin link. In one of those, a source of 120 Mbit/s took two slow children's queues for its own and promised 55 kB/s. They turned to a camp, whose uplink then dropped 30 to 50%.
- **The end at a thin source.** In one fleet most had 98% at 1.15 times the bound, and the last took 1.31, while six children kept the source full.
- **Thin uplinks still flood.** On `many` the stations' uplinks drop 6 to 30% of what they send, and over half in their first seconds, when handshakes and reports come on top of a full budget.
