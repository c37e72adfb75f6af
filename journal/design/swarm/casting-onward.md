# Casting onward, and mending among members

Figures are simulated, and are the last peer's time over the bound unless they say otherwise.

## The problem

A gateway cast only whole segments. It fetches several at once, so its channel idled at the start, and the last few were all still to be
cast when it finished. On a link of 4 Mbit/s the first segment was whole after 9 s. About 0.01% of cast packets were recoded.

## The options

| Option | |
|---|---|
| Shorter segments | A large audience needs [long ones](../bundle/segment-length.md) |
| Forward each packet as it came | A member that lost it gains from a repeat, and all the others do not. Not built |
| Treat an unfinished segment like any other in the plan | Reports would ask for packets that the caster cannot make yet. Not built |
| **Recode only when there is nothing else to send** | It uses air that would be idle, and reports stay as they were |

A mix of a group is useless to a member that has as much of the group as the caster. So the caster sends a group until the middling member is half
a standard deviation behind it. Those packets count towards the first pass, which sends the rest once the segment is whole. Commit 3cd7ada5 added this.

## What it gains by itself

These are seeds 1 to 4 on one build. That build sometimes left a laptop as gateway beside a wired box, which probably explains the runs near 1.45. So compare the best and not the means.

| Lead, in deviations | `teams` | Share recoded | Useless |
|---|---|--:|--:|
| Whole segments only | 1.27, 1.31, 1.31, 1.34 | 0 | 3.9% |
| 2 | 1.26, 1.42, 1.43, 1.50 | 22% | 4.0% |
| 1 | 1.27, 1.45, 1.45, 1.55 | 33% | 4.1% |
| 0.3 | 1.26, 1.26, 1.28, 1.28 | 47% | 4.7% |

The median laptop took 63.0 s with whole segments, and 61.7, 61.3 and 61.1 s with those leads. So recoding gains about 2 s on a hop, or 3% here.
With a lead of 0.5 and [a steadier choice of gateway](starting-a-cast.md), `teams` takes 1.14 and 1.16, and 77% of the packets that arrive are recoded.
Where the channel is the bottleneck, the cast is seldom idle and next to nothing is recoded. [segment-length.md](../bundle/segment-length.md) compares overlap with disjoint groups on a channel.
That was not measured again for recoded packets.

## Forgery

A gateway now passes on what it has not checked, so one outside liar could spoil a segment for a whole crowd. Until now a spoilt segment made a member
leave casts for 30 s, which in a crowd means a channel full of unicast. So a failure that a recoded packet can explain only stops recoded packets,
at both ends, and the cast goes on with whole segments. Forty seeds of `kestrel-faults --only forged_onward_casts` passed, 27 of them with forged packets.
So did 60 of `--broadcast`.

## Mending

Inside a LAN no member is nearer than the caster. Under a beam, sites of one region are. A member lets neighbours within half the caster's round trip
finish the pieces that the cast has left, and tells the caster only of what is still short after 0.5 s and that time. New segments still come only by the cast.

| Six camps that lose 10% and one that loses 45%, 24 MB, seeds 1 to 4 | Copies on the beam | Mean time of the last |
|---|---|--:|
| Before | 1.42 to 1.77 | 38.9 s |
| With mending | 1.20 to 1.45 | 28.5 s |

## What is left

A member with two LANs does not cast from one into the other before it has the whole version, unless it is the gateway. The simulator gives a host one LAN.
