# The air that beacons leave

## The problem

Under an access point whose stations doze, a beacon lets 128 multicast packets go. Such crowds took 1.86 times the bound at the median, and
made most of the slow tail of `bench/uneven --crowds`. Traces of the caster's state, once a second, showed four causes.

1. The unicast lane sent each packet to every member. Late and lossy members waited until the first passes were over, and ended 0.3 to 0.8 of the bound after the rest.
2. Members mistook runs of losses for beacons, or saw none while the caster overflowed the buffer at the channel's own rate. With a wrong period a station sends into
   the bursts, and lost up to a third of its cast on the way up.
3. After a correction, the new cast learnt all of that again. One ran at ten times the buffer's rate for 12 s.
4. The first member to report decided which segments had a first pass, and after a correction that was a late one.

All figures are simulated, as last over bound, one run each. One seed varies by about 0.1 between builds, and by more where a laptop is the gateway.

## The rules

- **The lane brings each member what the multicast left it short of.** Members take turns, so whoever lacks most is left with all of it.
- **First passes are just so long that both lanes finish together.** The caster knows each member's loss and debt, and solves for that length at each review. It is never longer than without a lane.
- **A blob that many lack goes back to the multicast,** if that serves more members than the end of a first pass does, or if the multicast has nothing else.
- **The lane stays shut while the caster waits for its own source.**
- **A silence is a beacon's only if the missing packets cannot explain it.** The caster goes by the commonest period of the last 128 reports, and members hand what they know to the next probe.
- **A segment has a first pass if half of the last 15 members in turn lack all of it.**

## What each step gained

With symbols of 1,152 bytes, in the order in which they were made.

| Step | Seeds, before and after |
|---|---|
| The lane for each member, with the link timed over whole bursts | 7087: 1.98 to 1.64. 7032: 2.17 to 1.72. 7046: 1.86 to 1.55. 7007, with 125 members: 1.61 to 1.65 |
| Common blobs go back, and runs of losses are no beacons | 7087: 1.54. 7032: 1.65. 7028: 1.84 to 1.81 |
| A wait counts for 30 ms at most in the lane's mean, so that packets caught in a burst do not shut it | 7028: 1.59 |
| The commonest period, in place of a running mean | 7078: 2.35 to 2.12. Its loss fell from 0.61 to 0.45, where the link's own is 0.42 |
| The next cast starts from what members know, and overflow at the channel's rate is found | 7060: 2.07 to 1.94 |
| First passes by vote | 7077: 2.39 to 1.95, and 2.19 once partial needs went by the old rule again |
| A member that was far deafer than the crowd adds no counts to the overflow detector | 7010, an awake radio: 1.57 to 1.33. Its pace had fallen to a sixth once only two lossy members were left |
| All of those, on the first 12 dozing seeds from 8001, not tuned on | Geometric mean 1.67 to 1.60. Four got slower, the worst from 1.98 to 2.13 |

Symbols of 1,376 bytes came next, with the beacon's period taken from the probe's calls. `shelter` then took 1.41 and `dozing` 1.20, from 1.85 and 1.37.
Leaving 7% of the air free where a station's cast needs nearly all of it took seed 8040 from 1.85 to 1.70, and its usual laptop from 1.42 to 1.19. It cost 7028 0.14.

## What failed

| Idea | Result |
|---|---|
| A lane beside a gateway that fetches over the air | Seed 7027's usual laptop went from 1.21 to 1.74. The fetch slowed, and the site changed its gateway |
| Backing off by up to 30% for each beacon | 7087 went from 1.53 to 1.73, and 7027 gained nothing |
| A lane that aims at 15 ms of queue and grows by 5% for each beacon | It overran the air. With 10 ms and 3%, four seeds of 16 laptops dropped 1.4% in place of 1.8%, in the same time |
| Votes for partial needs too | Awake crowds with a correction took about 3% longer |
| Leaving members that still fetch the index out of the median lack | No gain on 7077. Late members had caught up in amount, and lacked other segments |

We expected the lane's policy to be most of the gain. For a hundred members it is little, since the spare air is then 3% of what they need. There the beacon's period and the start matter more.

## What is left

- A station has no measure of what it loses on the way up. It only keeps clear of the bursts, by reckoning.
- With over five late members the lane cannot keep up, and the multicast serves them last. The bound lets each of them have the channel to itself.
- A change of gateway costs a cast 5 s or more.

## On fresh seeds

`bench/uneven --crowds`, seeds 9001 to 9040, run once after all tuning. The later build also has longer symbols and other work on gateways.
The goals were 1.2, 1.5 and 2.0, and **only the last is met.**

| | Median | 90th percentile | Worst |
|---|--:|--:|--:|
| 2a338353 | 1.31 | 1.74 | 2.26 |
| Now | 1.33 | 1.54 | 1.72 |

Six seeds got slower by 0.05 or more. The worst, 9017, went from 1.45 to 1.61: its caster is a wired box, but the pace does not know that, and leaves a quarter of the air for a way up that it does not need.
The median is set by awake channels, where a laptop fetches over the air or a few late members are served by slow multicast.
`school` stays at 1.55, because about 1.4 copies cross its dish. `shelter` takes 1.40, `dozing` 1.20, and `teams` 1.17 where it took 1.15.
