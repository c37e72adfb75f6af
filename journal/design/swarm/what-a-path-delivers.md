# Going by what a path delivers

Figures are the last peer's time over the bound, simulated, as geometric means. *Small errata* is the link bed's `errata` with a wholly new version of 1 MB.
Its seeds range from 1.5 to 3.5, so a mean of twelve is good only to about 0.12. Several steps below are within that, and are said to be.

## The problem

`errata` took 2.3 in the simulator and over 3.3 on the bed, and `blackout` 2.05. Traces showed these causes.

- **A slotted dish passed for a fast link.** Most batches leave it in one slot, and so show the rate of the laptop's radio: 6,200 kB/s for 64. One controller then took its mates' queue
  for TCP's, and claimed 44% of that.
- **The uplink was full for the first 4 to 6 s.** Sixteen peers sent the new head back to three sources, 76 kB in a second over 16 kB/s, and repeated their requests every 50 ms.
- **Runners-up challenged their gateways** before the first packet could have come.
- **Gateways behind the mesh fetched from headquarters,** lost two thirds of it, and starved the box at the dish. A starved box seems a poor relay, so that state is stable.
- **In `blackout`, teams fetched from the other region** over paths that lose 85%. The sources had taken the region's queue for their own, and promised little.

## What was kept

| Change | By itself |
|---|---|
| No head goes back to an outsider that has named it and is sent elsewhere | Small errata: 2.32 to 2.29 |
| With that, slower repeats until data flows, and no challenge for four round trips | 2.35 to 2.25, within the noise |
| With those, a link is timed by the batches that its slots split | 2.14. Drops fell from 3.4 to 0.7% |
| A share beside TCP is at most twice what has been carried | Not measured alone. It removes the budget of 20 Mbit/s |
| No lossy detour unless the source keeps a queue of its own or is full | `blackout`: 2.02 to 1.87 |
| A sibling's whole segments do not wait behind its unfinished ones | The west of `valley`: 1.28 to 1.24, within the noise |

| Seeds that nothing was tuned on | Before | After |
|---|---|---|
| Small errata, 20 | 2.54, worst 4.60 | 2.16, worst 2.95 |
| `errata`, 4 | 2.36 | 2.07 |
| `blackout`, 3 | 2.08 | 1.92 |
| The west of `valley`, 4 | 1.26 | 1.27 |
| Nested 8001 to 8012 | 1.21, worst 1.75 | 1.20, worst 1.47 |

With real processes, one pair of runs of `errata` took 2.14 at 2a338353 and 1.94 afterwards, and drops fell from 6.4 to 1.8%.

## What failed

| Tried | Result |
|---|---|
| Pass over every path that loses much more than the best | `blackout` 2.01 to 2.24. Each lossy holder must first be tried, and there are thirty |
| End the requests of a parent that another outruns four- or eightfold, and rest it | `blackout` 2.32 and 2.18. Fast siblings outran the sources |
| Use nobody further than the source unless that keeps a queue of its own | `blackout` 1.80, but sources behind a thin or policed uplink went from 1.2 to 1.32 and 1.39 |
| Pass over all that is four times as far as a neighbour that hears the source better ([the patch](what-a-path-delivers.patch)) | Small errata 2.20, and once 6.1. Figures of loss go stale, and the dish then probably deferred to those behind it |
| A longer queue on long paths | Better on two sets of seeds, and worse on a third |
| Let a sender keep its budget when it meets a queue while idle, and regain it quickly | No clear gain, though sources were seen to stay at 8 kB/s for 30 s |
| Leap less at the start | No gain, or worse |

## What is left

Forbidding the mesh to fetch from headquarters, by the sites' names, gives **1.71** on small errata. So the rest lies in finding the relay. Slots and queues put an error of 40 to 100 ms
on round trips that differ by 30, and loss is known only where data has lately flowed. One rule of prices in place of the roles was not built, nor modelled.

The hills of `regions` are at their limit: from the sixth second, the region's downlink and all four uplinks are 99% full. Its bound leaves out the laptops' own loss, and headers.
