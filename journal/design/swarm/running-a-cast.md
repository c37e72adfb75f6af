# Running a cast for an uneven crowd

**The problem.** The first cast (025a61c) was tuned on like laptops. `bench/uneven --crowds` draws late, lossy, slow and weak members,
faults and corrections. On its seeds 1 to 24, that cast finished 11 fleets, at a median of 1.59 times the bound. Eight did not
finish, and five were stopped after 100 s of simulating. Under an access point's beacons it took 2.29.
Figures here are simulated, and are single runs unless they say otherwise.

## The rules

- **A first pass leaves about five members short,** by the middling member's loss. Only those report, so the reports do not grow
  with the crowd. The pass is sized again until it ends. Sizing it when it was queued took 3.8 times the bound after one overflow at the start. That fell to 1.8, with a shorter memory of loss and longer segments too.
- **A need waits if it is more than chance explains,** which is 7 to 20% of a segment. Waiting needs are met after the first passes,
  nearest to done first, each by its member's own loss.
- **Segments take turns as widely as runs of loss are long,** up to 64 MiB. Always going that wide would make outages at different times
  share their repairs. It was not tried: every packet would be written twice, and a correction would throw away all that is open.
- **Only reports in turn steer the pace.** Those who hurry are the ones who hear badly.
- **Under beacons the pace is 124 packets for each,** and further packets go to every member by unicast in the air that is left.
- **A repair that few need goes by unicast,** where that is much cheaper than multicast.

## Figures

| Case | 025a61c | Now |
|---|--:|--:|
| 40 laptops on 60 Mbit/s, 30% loss, 200 MB: last / bound | 1.12 | 1.11 |
| Its control traffic | 1.9% | 1.1% |
| Its median over that without loss (promise 5) | | 1.45 |
| The same, with losses in runs of 64 | | 1.48 |
| 24 laptops under beacons of 205 ms | 2.29 | 1.42 to 1.52 |
| 16 camps under one beam | 1.46 | 1.48 to 1.52 |

Under beacons, the pace and the unicast lane together gave 1.58. Repairs by unicast, with an earlier start, gave 1.42. The rest of that range is how soon the
cast begins. The bound there counts packets of 1,500 bytes, so symbols of 1,152 cannot do better than about 1.23.

Seeds 2001 to 2100 were run once, after all tuning. The goal was a median of 1.20 and a worst of 1.6, and **both are missed.**

| Fleets | Seeds | Median | Worst that finished | Unfinished |
|---|--:|--:|--:|--:|
| Sources on the channel | 30 | 1.22 | 2.18 | 0 |
| Fed through a wired box | 16 | 1.39 | 2.22 | 3 |
| Fed through a laptop on the air | 17 | 1.47 | 1.82 | 5 |
| Any of those under beacons | 14 | 1.91 | 2.43 | 1 |
| Any of those with a correction | 23 | 1.51 | 3.66 | 1 |
| All | 100 | 1.43 | 3.66 | 10 |

Six of the ten passed their deadline, and four were stopped after 100 s of simulating. The causes that were traced, on other seeds:

- On a thin channel, unicast and control traffic can keep a cast from starting.
- A wired box is preferred as gateway only if the laptops lose over 15%. Otherwise a laptop may fetch over the air.
- A correction splits the crowd between two versions, and its publisher ends the cast of the older.
- Outages at different times each cost their length, and the bound allows nothing for them.

## What failed

| Idea | Result |
|---|---|
| A gateway that casts stays in office (4fd2bf88, removed by 999831a8) | The mean of 17 fleets was 1.74 against 1.76. But it kept laptops in office beside a wired box |
| A gateway sends no faster than 1.3 times its own fetching, to spare that a queue | 1.74 against 1.75 on those fleets |
| Members that meet a queue wish for a cast, though they keep up with their gateway | 1.71 against 1.73, with more probes where multicast is useless |
| A squeezed cast overlooks 40 ms of queue, to hold its share against unicast | 1.48 against 1.48 on 12 fleets |
| A first pass that proves too short is taken up again at once | 1.98 against 1.92, over 12 seeds of a short transfer under a beam |
| Repairs by unicast whenever their airtime is less | 3% slower where multicast costs four times as much, since a multicast repair also helps those who have yet to ask |
| Every member rests for 1,500 packets between reports | Over 10% slower with one odd member, probably in the last rounds. Only members that are far from done now do |

We expected the sharing out of repairs to be what uneven crowds lose their time on. Mostly it is not: they lose it before a cast runs, or between two casts.

## The second round

[How a cast starts](starting-a-cast.md) has the cause of the unfinished fleets. Three more rules changed here.

- **A crowd takes a first correction together, and keeps its packets.** Each member used to finish the older version if it was past half way. A caster could have
  decided for all, but late members would then need the patch again. Changing over had been costly because it threw away every unfinished segment, which for a
  lossy member is all that it has. Now a segment with the same hash keeps its packets, and one bundle's casts take turns. Seed 2021 went from over 3 to 1.82, and 2007 from 2.21 to 1.34,
  with the new start too. Packets that are only on the disk are still lost.
- **Under beacons the caster sends between the bursts.** A burst fills the channel's queue, which then drops the caster's next packets on their way to the access point.
  Members of seed 2049 lost 34% for that reason, and this change took it from 2.42 to 2.01. The unicast lane then overran, since its least queue was always empty, so it steers by the mean.
  Seed 2043 went from 2.56 to 2.12 and then 1.65. Goals of 20 and 40 ms for that queue, in place of 8, helped two fleets with a wired box by up to 13% and went both ways on five others.
- **A gateway that hears far worse than its crowd resigns,** once in ten minutes.

Seeds 3001 to 3100 were first run after the tuning. Four were then looked into, and no rule was changed for them. Each run had 330 s.

| Fleets | Seeds | Median before | Median now | Worst now |
|---|--:|--:|--:|--:|
| Sources on the channel | 34 | 1.24 | 1.19 | 1.56 |
| Fed through a wired box | 15 | 1.32 | 1.21 | 1.92 |
| Fed through a laptop on the air | 18 | 1.52 | 1.31 | 1.66 |
| Any of those with a correction | 12 | 1.85 | 1.41 | 1.87 |
| Any of all those under beacons | 21 | 1.94 | 1.73 | 2.71 |
| All | 100 | 1.45 | 1.30 | 2.71 |

All finish. Before, five did not, and one more gave no result. Some got slower, such as 3097 under beacons, from 1.65 to 2.07.

Both goals are still missed. Much of what remains is what the bound leaves out. Under beacons it counts 128 packets of 1,500 bytes where 124 of 1,152 fit, which alone is 1.34.
It lets late members use the channel at no cost to each other, counts unicast from a source on the air as one crossing of the access point, and allows nothing for faults.
Three faults are the program's. A wired box may not take over, which is the likely reason that seed 2035 is back at 2.13. The unicast lane often uses a tenth of its room. And a verdict that unicast keeps up, reached before the gateway has anything, can delay a cast by 9 s.
