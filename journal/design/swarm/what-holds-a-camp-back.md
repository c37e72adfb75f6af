# What holds a camp back at 300 Mbit/s

## The problem

In [the full-size run](../testing/where-the-time-goes.md) the last camps took 1.56 times the limit, and the median 1.19. We blamed the gateway's processor, since one loop
fetches and casts. That was the smallest of the causes. The run's records showed two others.

- Most camps ended within 3 s of their gateway. The median gateway filled 91% of its link all along, and 92% where its loop was busy for under 40% of the time.
- In the slowest camp the cast ran at 9,700 packets a second for ten minutes, with the gateway far ahead of it.

Unless it says otherwise, a figure is from real processes on `bench/fleet`, with links of 300 Mbit/s that lose 30%. *Cluster* means 20 or 24 camps of 20 laptops,
one on each machine, with 3 GB. The others are from one Xeon that had other work too.

## Parents that came and went

A trace of each gateway on the cluster showed two states. In one it had 11 to 14 parents and filled 98% of its link. In the other it filled 86 to 90%, for minutes, and its parents swung between 3 and 11.
Sixteen peers and three sources showed the same on one idle machine.

While complete holders promised a peer half as much again as its link, it spared all other parents. But a source promises the same room to every child, and refuses second copies once they take it up.
So the peer left its parents, was refused, found them again, and left them again. A gateway fell into this when it was in front, since only the sources then had anything new.

| | Twelve peers and three sources: the last, in s | Mbit/s on the link | Simulated at 60 Mbit/s, over the bound |
|---|--:|--:|--:|
| As it was | | 279, with sixteen peers | 1.16 to 1.20 |
| A parent that sends under 85% of its grant counts as held back | 31.7 | 291 | |
| Nobody is spared | 29.4 | 298 | |
| **Only thin parents are spared** | | | **1.09 to 1.10** |

On the cluster, gateways went from 259 to 295 Mbit/s to between 275 and 297, and the median from 279 to 291. That run also had the next two changes, and a cheaper emulator.
On 29 seeds of `bench/uneven` the mean did not change. Single seeds went from 0.07 better to 0.15 worse.

The first version cost a hub's stations, whose uplinks of 0.5 Mbit/s promise more until they have been used. These are twelve seeds of `AHub.IsFilledAgainAfterARestart`, and nine of the fleet above.

| A parent that is still fetching is spared if | The hub's median | The fleet |
|---|--:|--:|
| Always | 2.22 | 1.16 to 1.20 |
| It promises little | 2.77 | 1.09 to 1.10 |
| Or its batches have not shown a wide link | 2.31 | 1.10 to 1.14 |
| Or they have shown a thin one, or no such parent has shown a wide one | 2.22 | 1.09 to 1.13 |
| **Or they have shown a thin one** | **2.31** | **1.09 to 1.10** |

We first suspected the memory for open segments. It was full for under 1% of the time on all but one gateway, and doubling it changed nothing.

## An overflow that was none

Each packet says in which half of its batch it is, and members take a lack of second halves for a queue that overflows. The caster set the halves before it knew how long the batch would be.
One that waited for its source ran out of work in the first half. In one simulated cast, 2,589 packets were of first halves and 973 of second ones.

The pace was then cut to about 35 Mbit/s, and its bursts to 1.5 ms. It took 12 s to recover. The halves are now set when the batch leaves.

| | Before | After |
|---|---|---|
| Seven laptops, whose gateway shares a core with three busy loops: the camp's time, where the gateway's is 29.5 s | 31.1 to 35.3 s, in six runs | 30.4 to 31.5 s, in five |
| Twelve laptops, whose gateway is killed: until the cast is back at its rate, in one pair | 20 s | 4 s |

The runs of the first row had various mixes of the other changes on this page, which made no clear difference there. The second row also has the next change. A sixth run of the first took 45 s, because that small camp began by unicast and changed to a cast half way. That is as it was before, and is not mended.

## A caster that is late

The cast's bucket held 8 ms, and a fetch is made up for by queues and sockets. So a loop that waited longer for a core fetched at full speed, and cast the less.
With work in hand the bucket now holds what a parent's does, which is up to 36 ms. That only refills the queue that has drained meanwhile.

By itself, a simulated caster that is stopped for 25 ms in every 50 took 1.30 times as long as an undisturbed one, and now under 1.1.
On the cluster half of the camps had it. Of the gateways that were strained for over half of the time, those without it cast at 209 to 296 Mbit/s, and those with it at 267 to 284.
With the deeper bucket after every pause, whether or not there was work, `casting_gateway` was a little slower.

## Recoding in the middle of a bundle

A gateway whose cast had caught up recoded from its open segments. That is one packet at a time from memory that is not in the cache, and was 13% of a gateway's profile on the cluster.
It saves only the wait for the segments in hand, once. So a gateway now recodes only within 256 segments of either end.

| Eight laptops, a source that gives 280 Mbit/s, 2.2 GB, one pair | Before | After |
|---|--:|--:|
| The gateway's cores in mid-run | 0.32 | 0.22 |
| A member's | 0.122 | 0.101 |
| Useless packets | 3.5% | 2.5% |
| The last laptop | 95.0 s | 95.1 s |

## The tail of `hangar`

A laptop that is stopped for a few tenths of a second overflows its socket. It then leaves whole segments for later, and each laptop leaves other ones. All of those must be cast again after the rest.
A cast's socket now holds 16 MiB in place of 4, and the package raises `net.core.rmem_max` to allow that. These are single pairs, as the last laptop over the bound.

| Of a core | 4 MiB | 16 MiB | The processors' own limit |
|---|--:|--:|--:|
| 20% | 1.09 | | |
| 12% | 1.21 | 1.12 | 0.9 |
| 10.5% | 1.46 | 1.21 | 1.03 |
| 7%, with 500 MB | 2.79 | 2.16 | 1.7 |

A listener takes 4.1 ms for each MB on this processor. The 1.5 to 1.7 that we set out to explain came from one that took 6.5, and was not run again there.

## What gained nothing

| Idea | Result |
|---|---|
| A loop that was stopped while it read reads again, and the emulated link lets packets go by the real clock. Stamps are then fresher, and a late caster does not seem to have met a queue | On the cluster 289 Mbit/s fetched and 296 cast, against 290 and 296. The code is in [a patch](what-holds-a-camp-back-fresh-stamps.patch) |
| The same, where a gateway is stopped at random for 40% of the time, 20 ms at a time on average | Its camp took 36.4 s, against 34.2 without and about 30.5 undisturbed. One run each |
| There, a bucket of 72 ms | 33.4 s, which is within the noise |
| Segments are always solved on another thread | 287 and 294, against 292 and 298 |

A second caster, and sealing on other threads, were not built. With the changes above, no cast on the cluster ran under 282 Mbit/s.

## What is left

- **Useless packets are near their floor.** A segment has 1,450 packets, and is sent until the unluckiest of 19 members has it. That costs 1.85 deviations, or 2.7%, and we saw 2.9 to 3.2%.
  So a camp needs about 500 s for 12 GB. In the one camp of the full-size run that had more and whose logs were kept, it began when killed laptops came back, and filled time in which the cast had nothing else.
- **A restarted laptop catches up at its link's full rate,** but only after its camp, whose cast fills that link until then. In one camp of two, a fifth of those packets were useless, which is not traced.
- **A gateway's peak memory is 180 to 230 MB,** where the goal is 160. A listener's is 105.
- **`radio` with no loss** took 1.15 and 1.16 on three crowded cores, and b0f73029 took 1.24 and 1.18. The bed called three of those four runs invalid, since its switch was late. So its 1.22 to 1.32 under load is not traced, nor one run of 1.53 on another machine.
  In a later run of 1.23 the cast kept its rate, and laptops were complete 1 to 2 s after they had saved all. The one disk that they share is our suspect.
  Queues dropped 0.5 to 1.2% there, against 0.3% before, probably since a caster now makes up for stops that the switch shared.
- **A machine that is stopped for 200 ms at a time** makes its gateway's fetch fall to a third, and that takes 3 s to climb back.
- **The camps that waited 12 to 28 s to hear of the version are not explained.** Whole machines waited, and none heard between 2.6 and 12.3 s. Simulated, 100 camps all hear in 0.7 s,
  and a camp hears within 0.5 s after its source comes back. The cluster's tunnels may have been slow to open.
