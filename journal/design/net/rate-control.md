# Rate control without configured rates

**The problem.** In `field.toml` 64 uplinks feed 61 downlinks, so both ends of nearly every flow must be full at once.
30% of packets are lost whatever the rate. Queues hold 10 ms or 2 s, and a sender gets no back-pressure.

All figures are from the simulator with the real peer code, as last peer / bound. Small cases are `field.toml` with 29
laptops and the stated change, at 32 MB unless said. A small bundle makes the ratio high, since the start and the end
take about 1.5 s whatever its size.

## Three designs

Commit `d463653` has all three, and `3ec2943` removes the losers. Three seeds each; "drop" is the share of sent bytes
that died in queues.

| Case | Budgets at both ends (kept) | Each flow steers alone | Receiver's budget only |
|---|---|---|---|
| `field.toml` | 1.118 to 1.124, drop 0% | 1.124 to 1.208, 0.2% | 1.202 to 1.229, 5.7% |
| `satellite.toml` | 1.255 to 1.274, 0.5% | 1.240 to 1.282, 4.0% | 1.251 to 1.325, 6.5% |
| 10 ms queues | 1.200 to 1.348, 3.9% | 1.592 to 1.803, 18% | 1.597 to 1.646, 20% |
| 2 s queues | 1.192 to 1.201 | 1.225 to 1.270 | 1.295 to 1.341, with 102 ms of delay |
| 20 ms of jitter at each host | 1.400 to 1.436, 1.3% | **1.263 to 1.267**, 2.5% | 1.287 to 1.373, 7.6% |
| Uplinks a tenth of downlinks, 16 MB | 1.177 to 1.218, 2.3% | 1.204 to 1.390, 24% | 1.258 to 1.528, 45% |
| One source of 4 Mbit/s, 16 MB | 1.161 to 1.197, 0.2% | 1.608 to 1.803, 6.6% | 1.912 to 2.306, 14% |
| 1 Mbit/s laptops, 4 MB | 1.213 to 1.263, 23% | **1.160 to 1.229**, 34% | 1.183 to 1.205, 40% |

Budgets win where it matters most, and drop the least everywhere. They cost about a second at the start under heavy
jitter, where packet trains say nothing and one budget must double its way up while ten flows would double at once.

The kept design has a budget for each host's uplink and downlink, separately for traffic inside and outside its site,
and a guard on each flow for bottlenecks elsewhere. A budget aims at a standing queue of about 15 ms.

## Each bottleneck as it moved

| What we saw | Cause | Change | Result |
|---|---|---|---|
| First run: `field.toml` 1.21, but 51% dropped with 10 ms queues, 35% in `camps.toml`, 44% with one thin source | Throughput was counted from sequence numbers, which also advance for packets that a full queue dropped. So overload looked like capacity | Count gaps only while the queue is well short of its peak; otherwise scale what arrived | 10 ms queues 2.4%; one thin source 0.1%, and 1.5 to 1.2 |
| Sources dropped 17% in their first two seconds | Growth of 2.5x a round overshoots for a whole round | Open each flow with two trains of 12 packets, and start at the rate that they arrive | No drops at the start of `field.toml`; the slowest peer had its first 1% after 1.2 s, not 3.2 s (48 MB) |
| One peer in 60 at a tenth of its rate for seconds | With few parents, a sender's queue passes for the receiver's own | Lower capacity quickly only when the budget is what binds; discount a queue on which few flows disagree; start with six parents | `satellite.toml` at 40 MB: worst 1.62 to 1.37 |
| Jitter: 1.8 to 2.3 | Single samples over the target kept resetting the probe | Decide on a mean whose span grows with the noise | 1.40 |
| Uneven seeds 13 and 19: 92 to 98% dropped | Two queues in a row hide the shallower one's ceiling, and links that were full during the handshake had no empty queue to learn from. Delay alone could not see it | Learn the link's own loss only while the queue is empty, never above 55%, and treat a clear excess as a full queue | Seed 19: from unfinished to 1.12 |
| Jitter again: 5 to 11, or unfinished | Our own regression. Overtaken packets made the "own" loss come out at 14% for a true 30%, so the link always seemed to overflow | Leave gaps open until late packets have had their time; relearn the loss if backing off does not lower it | 1.40 |
| 1 Mbit/s links dropped 22% | A queue that is full from the first packet on looks like none | When loss is over 42%, send at a third of the rate for a round and a half in ten | 10% |
| Shallow queues still dropped 10 to 20% | The allowance for a packet's own crossing time was taken from the flow's rate, and was as long as the whole queue | Take it from the link's rate | 1 Mbit/s: 6%. Seed 40: 12% to 2% |
| Downlinks only 94 to 98% full | The target was a third of the longest queue seen, and a good start never makes a long one | Use the full target until overflow has been seen for a while | `field.toml` at 32 MB: 1.39 to 1.22 |

## Stragglers on busy machines

On real machines the five slowest of 640 peers ran at 60 to 85% of their links, and all five put their links' own loss near
23% for a true 30%. The simulator did not show it, with jitter or with peers short of CPU. A first fix, allowing for the
airtime of the lost packets, changed nothing.

What the simulator lacked was delay that packets share: its jitter was drawn afresh for each. A busy host, like a radio with
time slots, holds everything for a moment and then lets it go. With that modelled (`stall_ms`), the fault appeared at
once, with the same 22 to 24%.

It was a sampling error. A gap counted towards the link's own loss only if the packets on both sides of it had met no
queue. When the queue is empty only for moments, a long gap seldom fits inside one, so long gaps were left out. The low
estimate then made ordinary loss look like overflow, which shrank the queue target and made empty moments rarer still.

120 peers at 10 Mbit/s, 50 MB. Each cell is last peer / bound, then the lowest estimate of any peer:

| A gap counts as the link's own if | No stalls | Up to 15 ms | Up to 40 ms |
|---|---|---|---|
| The packets before and after it met no queue (as it was) | 1.160, 28% | 1.246, 24% | 1.344, 22% |
| The one before it met none | | 1.161, 26% | 1.188, 26% |
| The two before it met none | 1.155, 29% | 1.171, 25% | 1.232, 25% |
| That, and the estimate moves up to one deviation towards that of all packets | | 1.158, 27% | 1.171, 28% |
| That, with overflow declared at 2 more deviations, not 2.5 (kept; another seed) | | 1.172, 26% | 1.176, 27% |

Judging by earlier packets removes the bias, and what is left is chance, since a busy link gives few such gaps. One packet
alone was worse with a thin source (1.28 against 1.21). The cost is more drops in very short queues: 9.0% against 7.1% at
1 Mbit/s, and 5.7 against 3.4% on uneven seed 206. Declaring overflow at 1.5 deviations took those back, but gave
stragglers again (1.19, and 1.33 with 10 ms queues).

## A share beside TCP

Steering by delay yields to bulk TCP. With no floor, beside one Reno flow in `neighbour.toml` (20 MB, 100 and 1,000 ms
queues), the bundle took 16 to 25 times the bound or did not finish. A floor of a quarter of the known capacity did nothing
until the guards stood back near it, and then left three faults. It ignored trains that came after the budget had met a
queue. It gave way during TCP's slow start and never came back. And the guards, which stood back only while the queue grew
slowly, cut the flows to nothing during that slow start. Reporting the queue less its excused part, and regrowing the floor
slowly, each changed little alone.

"Share" is the bundle's part of the link over a whole transfer of 40 MB, in 72 runs: TCP 15 s before, with or 5 s after the
peers, both queues, one or three sources, six seeds. "Crowd" is the median queueing delay in ms with no TCP, when 3, 8 and 30
unlabelled peers fetch over that link (30 ms from it, with 0.5 Mbit/s uplinks; four seeds).

| Floor | Share: least, median | Runs under 24% | Least for TCP | Crowd |
|---|---|---|---|---|
| As it was | 1%, 21% | 47 | 49% | 21, 33, 104 |
| A. 36% of any train; halves when the queue rises fast, and every 20 rounds as a test; regrows while the queue stands | 2%, 30% | 21 | 49% | |
| A at 40%, with repeated trains | 20%, 33% | 1 | 18% | 74, 102, 164 |
| B. Starts at 25%; gives way on a shortfall; rises in steps, less readily after each failure | 9%, 32% | 10 | 56% | 22, 53, 118 |
| B, rising only while it is in force | 1%, 31% | 13 | 57% | 22, 30, 92 |
| B, rising only on a queue over 50 ms | 8%, 32% | 7 | 56% | 22, 30, 94 |
| That, rising sooner, and taking delay for the path's only after the last rise | 26%, 33% | 0 | 58% | 33, 33, 92 |
| That, with guards that stand back only while the queue grows slowly | 18%, 32% | 12 | 51% | 24, 27, 108 |
| That test of growth only on lossy links, or under a fifth of the floor (kept) | 23%, 33% | 1 | 51% | 21, 30, 102 |

Six other seeds gave the kept design 21%, 34% and 55% for TCP. A and the variants of B were not committed. Beside real
Cubic and Reno (`bench/tcp-share`, either first, both queues) a peer kept 5.4 to 7.7 Mbit/s of 20, and TCP 11.4 to 13.9.

- **No rule for the floor helps if the link's rate is unknown.** A's worst runs had no usable train, or had trains from
  several senders that interleaved and read a half or a third of the link. Hence the repeats, at the cost of a new part.
- **A later train must be timed by what arrives.** Counting its gaps, as an opening train does, read 50 Mbit/s on a link of
  20 when the queue overflowed. That is A's 18% for TCP.
- **The queue's slope is a poor sign of overload.** A threshold that lets TCP make room for us also lets a crowd overload
  the link by a third. The shortfall sees 15%.
- **A longer path looks like TCP.** When the camp's delay went from 20 to 80 ms, the old floor held four runs of six at a
  quarter of the link for good (3.5 times the bound), and A all six at 2.5. Accepting any flat delay cured that, but hid TCP's
  queue from a sender whose floor was still low: that is B's 8 and 9%. Accepting it only when the last rise has not moved it
  gives 1.13 to 1.15.
- **Wrong guess:** that the guards' test of slow growth could go. `starved.toml` was no slower without it, but the test of
  starved peers dropped 13,475 datagrams at their sockets. A host short of CPU reads a train all at once and times it at
  1 Gbit/s on a link of 20 Mbit/s. Its budget then never binds, so the floor is never put to the test, and only the guards
  hold the queue. Trains that quick now count only at the start, and the test of growth stays for flows far below the floor.
  On a clean link such peers still overflow their sockets: up to 14,000 datagrams in seven runs of eight, against up to
  17,000 in five before.
- **The cost** is in crowds. Five peers see a median of 55 ms, not 27, and eight at a 600 ms round trip 98, not 52. The 95th
  percentiles are 209 against 172, and 721 against 786.
- **Still short of a quarter:** 20 MB from one source through a queue of a second, with TCP starting at the same moment,
  takes 4.1 to 8.5 times the bound. With three sources or a 100 ms queue it takes 3.0 to 3.9. In seed 3 the flow
  fell under a fifth of the floor, and its guard held it there for 20 s. In seed 4 most of TCP's queue had passed for the
  path's own delay, and the sender held the flow near 2.5 Mbit/s until the rest had grown past 50 ms.

Not built: a mode that competes by loss, as TCP does. Reno's windows even out by a packet each round trip, which is
many minutes on a queue of a second.

### One in five thousand

With that fix, 5,000 simulated peers at 40 Mbit/s gave 1.436: the second slowest took 42.5 s and the slowest 47.3. Its
estimate was 27%, chance gave it a round of "overflow", and its target shrank to 5 ms for 20 s. Its parents' own queues
were longer than that, so it ran at half its link. Eight of the 5,000 had shrunk their targets.

No threshold rules chance out in so many peers, and raising it to 2.5 deviations cost drops (17.6% against 12.3% on uneven
seed 208). So the mistake is now undone instead: a target that costs over 15% of the throughput is given up. That seed then
gave 1.306, and two others 1.278 and 1.348. Drops on short queues moved by about a point, except on seed 206 (5.9 to 9.1%).
At first the rule held on clean links too. There it took TCP's arrival for its own mistake, and left TCP under a third.

The next slowest of that run are not of this kind. They are among the first to join, serve 1.6 copies each, and fetch from
parents that are as busy. When every parent has a queue, the least of them passes for the peer's own, and it does not look for
others. That is unfixed, and costs them about a tenth.

## A link that turns lossy

An update of 2,000 files to 61 peers took 49, 149 and 222 s on the link bed, with peers receiving 10 to 60 kB/s for
minutes. I guessed at the lists of chunks: too few peers offer them, or orders of two packets never open the window. Both were
wrong. The stalled peer's own `progress` events showed it: they put its loss at 1%, rising to 22% over a minute, on a link
that lost 30%.

The bed delivers the first version with loss off. So the new loss passed for overflow, and the rate fell to what arrived.
Old evidence fades over 1,000 packets, which is a third of a second at full rate and a minute at a crawl. An update
begins with a trickle, so it was slowed before it had learnt anything. A radio link that worsens between two versions would do the same.

Simulated, with loss rising from 0 to 30%: the last peer's seconds, as the mean of six seeds and the worst. The update is 5% of
60 MB in 1,000 files to eight peers, timed from its publication. The others have 30 peers, and the rise comes part-way.

| Design | The update | 12 MB at 2 Mbit/s | 30 MB at 10 Mbit/s, 600 ms |
|---|---|---|---|
| As it was (f207295) | 8.3, 17.6 | 94, 97 | 45.6, 47.4 |
| A memory of 30 round trips, and at least 150 packets | 12.2, 25.9 | 81, 84 | 45.8, 47.0 |
| Start again from the last 50 clean packets if they are 5 deviations worse (kept) | 4.3, 5.0 | 90, 93 | 42.5, 43.6 |
| The same at 4 deviations | 4.2, 5.0 | 78, 85 | 42.5, 43.1 |
| At 5, but start again from nothing | 3.4, 3.6 | 86, 93 | 42.4, 43.2 |
| At 5, with the shorter memory | 4.3, 5.0 | 79, 81 | 42.6, 43.0 |

What they cost where loss is steady, on uneven seeds 501 to 516, twice each:

| Design | Mean ratio | Dropped | Useless |
|---|---|---|---|
| As it was | 1.345 | 2.89% | 1.88% |
| 4 deviations | 1.329 | 3.27% | 2.25% |
| 5 (kept) | 1.323 | 3.02% | 1.97% |
| 6 | 1.341 | 2.92% | 1.99% |
| 5, with the shorter memory | 1.333 | 3.12% | 2.03% |

Four deviations also took a flat fleet on 10 ms queues from 1.40 to 1.47, which five left as it was. Starting from nothing
presumes 20% of loss for a while, which turns off the care for TCP, so I did not take it. The losers were not committed.
At 2 Mbit/s the rise still costs the slowest peer about 25 s. On the bed the update then took 20 to 33 s in four runs, and
69 s in one that waited for the shared disk. Its median peer receives 1.24 times the new bytes, against 1.22 before.

The means hid a cost that twelve draws of single fleets then showed. Drops on uneven 208, 210 and 608 rose by about three points
each, with no change in their times.

### And turns clean again

The audit then tried 2 s of loss on a clean link. Afterwards a short queue overflowed for good, and TCP beside it got
almost nothing. The drops had taken the place of the loss just learnt, and the queue was never empty again to say
otherwise. The fault was old, but learning faster made it worse: on real processes a 10 ms queue dropped 32 to 44%, against
9 to 10%.

Simulated at 40 Mbit/s with three sources: the share dropped from 30 to 60 s after a spell of 50%, as the mean of six seeds.

| Design | 10 ms queue | 20 ms | 50 ms | 20 ms, on a link that loses 20% | 20 ms at 10 Mbit/s | TCP's Mbit/s on 10 ms |
|---|---|---|---|---|---|---|
| As it was (fb72dbc) | 35% | 38% | 13% | 25% | 33% | 0.2 |
| Start again after a fall in loss too | 6% | 8% | 12% | 12% | 14% | 14.4 |
| Drain a queue that has not been empty for 12 round trips | 3% | 0.3% | 2% | 1% | 6% | 0.4 |
| Both | 0.9% | 0% | 0% | 0.6% | 3% | 13.4 |
| Both, but after 30 round trips and only if the link once lost 10 points less (kept) | 1.2% | 0% | 0.7% | 9% | 13% | 15.9 |

I had assumed that a steady flow's queue is empty now and then. It hardly ever is, so the fourth row drained every lossy link all
the time: `flat.toml` went from 1.117 to 1.145, and three peers with 400 MB from 1.063 to 1.103. That design, with 30 round
trips, is 6b7ded9. With the kept one, those two, `satellite.toml` and `camps.toml` give the same times as before. A link whose
loss rises and stays up pays 1.7%.

The [next audit](../testing/audit.md) measured 0 to 11% on real processes, and found what the kept design leaves. Drops of under 10 points are never
checked, and are enough to starve TCP. Nor is a queue that overflows from the start. Draining every link would
probably mend both, and a drain every 100 round trips might make that cheap. It was not tried. A cap does avoid both: with
`--down 36mbit` on the 40 Mbit/s link, four real runs of each dropped nothing, and after the spell of loss TCP got 21 Mbit/s.

## What did not help

Each was tried on `field.toml` at 32 MB with two seeds, against 1.243: a 25 ms target (1.25, with 45 ms of delay), a
stiffer loop (1.25), slower tracking of capacity (1.24 and 1.32), more room for held-back flows (1.25), a longer
eager endgame (1.245), and more parents for each late segment (1.24 and 1.27). Doubling the probe's gain made
`satellite.toml` worse (1.44 and 1.62 against 1.37 and 1.40, at 40 MB).

## What is left

- Queues of about eight packets still drop 4 to 8% on a peer's own link, and up to half of what is sent into such a
  queue on a site's link in uneven seed 13. Random arrivals from several senders overflow so short a queue even below
  capacity, and one packet of delay is too coarse a signal.
- Uneven seed 305 drops half of what is sent. It has 28 and 42 laptops on two shared radio channels, whose queues are full
  from the first seconds to the last. The likely cause is that each laptop takes that queue for the path, and its drops for the link's own.
- At a 600 ms round trip the downlink's queue swings between empty and nearly full. The link stays 97% busy.
- A link that really loses more than about 60% is taken for congested, and is used well below its rate.
- Fast peers at long round trips finish several times later than their own links allow when the bundle is small for
  them: most of their time goes on ramping up.
- With one thin source, the last peer takes 1.19 to 1.33 of the bound, partly because stalled followers go back to the
  source for a segment that it is already sending. Keeping them away from a busy sole holder gave 1.17 to 1.25 there,
  and was no better or worse on three uneven seeds (1.42 to 1.54 became 1.45 to 1.55 on one), so it was not kept.
