# Detours, mirrors, and what was slower than in 0.3.1

Ratios are the last peer's time over the bound, as geometric means. They are simulated, unless they say otherwise. One run of `regions` or `valley` varies by about 0.05,
and one of `errata` by 0.35.

## What was slower

| Case | Finding |
|---|---|
| `regions` | Really slower, in the simulator too: 1.38 on four seeds. See below |
| `errata` | Its runs range from 1.6 to 3.5, so three pairs show nothing. One new pair on the link bed gave 1.74 for 4ba02bca and 2.27 for 0.3.1 |
| `mesh`, `satellite` | No cause was found. New pairs on the bed gave 1.16 and 1.21 on `mesh`, and 1.26 and 1.31 on `satellite`, where the bed ran late for 0.3.1 |
| `field` | 1.12 in the simulator. By `strace`, both builds make eight syncs in turn between the last segment and `complete`, so the end costs the same on a quiet disk. It was not run on enough cores here |

Do not run the bed on tmpfs. A peer has no proof there that its files are untouched, and reads them all again. That put about a second on `satellite`, and first passed for the cause.

## Regions fetched through each other's uplinks

The boxes of the north and the delta fetched from the hills' teams, and those from the boxes, although the sources were nine tenths idle. The delta's uplink dropped two thirds of what it was sent.

1. The hills' gateways share a link, and take most of their data from each other. So each seems to have room, while that link's queue is full.
2. They told the sources that their own end was clear. Three such witnesses overrule all others, so the sources took that queue for their own, and called themselves full.
3. Any sign of a full source opened the way to further holders for 3 s. A request made then could last 15 s.

| Change, on seeds 1 to 4 | `regions` |
|---|--:|
| None | 1.38 |
| No witness overrules the others | 1.38 |
| No further holder is ever used | 1.32 |
| The same for the hills alone, or for all but the hills, with no overruling witness | 1.33; 1.36 |
| Both of the first two | 1.26 |

Neither can stay as it is. Without the witnesses, `fleet/uneven_uplinks` drops 3.5% for 1.9%, and without further holders camps cannot serve each other. So now:

- **A site with siblings well before a parent does not vouch to it for its own end.**
- **Further holders are left out while the way in is seen to be full.** Either sources promise room and fill it, or they meet their grants while the further holders' reports queue for over 80 ms.
  Seconds of that are counted up and down. From two, the further holders' requests end.

| | Before | After |
|---|--:|--:|
| `regions`, four seeds each | 1.38 | 1.26 |
| `valley`, eight seeds and four others | 1.37 | 1.34, within the noise |
| `hops/detours`, 12 seeds: the median, and bytes dropped | 1.47, 11.5% | 1.36, 3.8% |

Later changes to rates and parents left `regions` at 1.32 on six new seeds. Keeping holders that are under a tenth further than the source gave 1.29, which is within the noise.
A far holder that gave no distance had escaped the rule. Counting it gave 1.26 for 1.28, on four seeds.

### What failed

Each rule was also run on six camps behind sources that can feed one and a half: through one uplink with a deep queue, through a policer, and through thin uplinks of their own.
Those took 1.17 to 1.18 before, and take 1.18 to 1.20 now. `hops/policed_sources` keeps the second.

| The sources count as having room if | Gain | Deep queue | Policer | Own uplinks |
|---|---|--:|--:|--:|
| They have mostly promised it | `regions` 1.25 | 1.21 | **1.67** | 1.19 |
| They meet their grants | `valley` 1.33 | **4.00** | **3.62** | **2.07** |
| They fill the link that their batches show, or all reports queue for 30 ms | `regions` 1.25 | 1.30 | 1.26 | **2.14** |
| They promise it, and also fill the link or all reports queue | `regions` 1.33 | 1.18 | 1.18 | 1.19 |

A child's own control makes a thin source meet its grant, and a policed one keeps no queue. So neither promises nor grants can be believed alone.
Taking a witness only if its link matches what the uplink carries gave `regions` 1.27, and failed `fleet/uneven_uplinks` like having none.

## A mirror passed for a relay

In an update, the other sources first fetch the version, and are then 6 ms from it. Over 700 ms with time slots, one of them often seemed to lie on the way. The gateway then used that one alone,
at whatever budget it had fallen to. A holder within a twentieth of the round trip from a source now counts as one. On `errata`'s seeds 101 to 120:

| Change | Mean | Worst |
|---|--:|--:|
| None | 2.35 | 3.54 |
| The three that follow, without the rule for mirrors | 2.32 | 3.99 |
| All four | 2.13 | 2.60 |
| Mirrors, and the first that follows | 2.06 | 2.60 |
| **Mirrors alone,** on a later tree with changes to rate control | 2.08 | 2.77 |
| That, and the first that follows | 2.07 | 2.62 |

These were not kept, and are in [the patch](detours-and-mirrors.patch):

1. Take the least round trip as the sum of each direction's least. Gateways found their relay more often, and were no faster.
2. Let a member that has left office still end its requests beyond a relay.
3. Believe only the slowest link that holders at one distance show.

Spreading the times at which children must make way removed nothing that showed: `satellite` took 1.24 either way, although its links dip by a tenth for 3 s when all do so at once.

## On the link bed

These ran on four cores that other work shared, and 0.3.1 was built with `-O1`. All six runs of `errata` ran at once.

| Case | Seed | 0.3.1 | 4ba02bca | Now |
|---|--:|--:|--:|--:|
| `regions` | 811 | 1.31, from earlier figures | 1.37 | 1.31 |
| `regions` | 812 | 1.33, likewise | 1.33 | 1.29 |
| `regions` | 813 | 1.26 | | 1.45 and 1.27, and 3.32 beside the six runs of `errata` |
| `errata` | 811, 812, 813 | 2.37, 2.62, 2.50 | | 1.75, 2.31, 2.64 |

So both are about level with 0.3.1 or better, but **neither was as fast in every pair.** In the run of 1.45, the delta's box got half of its rate for 22 s, from about seven parents. That was not traced.

## What stands in the way

- **`errata` starts after 7 s, of a bound of 19.5.** The head, the index, the patch's index and its table each take a round trip, through an uplink that is full for the first 4 s.
  Forbidding the mesh to fetch from headquarters gives 1.87. In the slowest seeds, budgets at either end fell to 3 to 8 kB/s of 64, and took 20 s to return.
- **A site has one budget for its siblings and for those beyond their shared link,** so it never sees that link's queue. The hills' link still stands full, and its sources still cut their rate at times.
- **Nested fleets are no better.** Of seeds 2001 to 2024, the three worst took 2.42, 1.94 and 1.69 before, and 2.62, 1.90 and 1.93 after, in one run each. Seeds 2006 to 2013 together went from 1.44 to 1.54, with the same day's
  changes to rates and parents. Most of that was 2010, which ranged from 1.20 to 2.05 with other dice before, and from 1.19 to 1.72 after. In 2006, members behind a lossy link fetch
  past their box, so that it carries 2.5 copies. Letting a finished, full relay be passed gave 2.20 there, and 1.46 for 1.30 in 2013, so it was left out.
