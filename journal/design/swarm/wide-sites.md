# Sites where each laptop's own link is the limit

Figures are the last peer's time over the bound, simulated unless marked. *Small wide* is eight teams of eight, with radios of 10 Mbit/s that lose 30%, and 24 MB.
*Switches* is ten teams of ten with 20 Mbit/s each, a LAN that passes multicast, and 20 MB. Three sources of the laptops' speed feed both. Most rows are two or three seeds.
[An earlier page](deputies.md) says why there are deputies.

## Where the time went

The whole of `wide` took 1.41, or 64.6 s against 45.7. A flat fleet on the same links takes 1.17.

| Part | Seconds | Why |
|---|---|---|
| Ramp | About 6 | One gateway fetches for 2 s, and claims half of the segments meanwhile. Downlinks reach 90% only after 12 s |
| Steady rate | About 4 | Headers, 2.6% of control traffic and 2% of drops. Two controllers share each radio |
| Tail | 9 | A few members that are no deputies got a third to two thirds of their mates' rate |

One site took six copies. Deputies opened the same new segment before they had heard each other's claims, and trials fetched more with downlinks that were full.

## Without a cast

| Step, each on top of the last | Small wide | Median peer | Copies |
|---|---|---|---|
| As it was | 1.43 | 1.24 | 5.9 |
| Each deputy takes its own stripe of the segments | 1.40 | 1.24 | 4.9 |
| A peer's claim to serve more than it gets counts what it gets inside the site too | 1.37 | 1.26 | 5.0 |
| Every member serves outsiders, once the link has proved wide | 1.33 | 1.26 | 5.0 |
| The gateway's load is averaged over 0.4 s, not 1 s | 1.31 | 1.24 | 3.6 |
| No trial while a gain of 1.4 would not fit through the peer's own link | 1.30 | 1.24 | 2.2 |
| For comparison: help forced from the start, after the fourth row | 1.30 | 1.18 | 5.2 |
| For comparison: no sites at all | 1.24 | 1.20 | 7.9 |

The tail had a plain cause. A deputy that served outsiders and fetched from its mates seemed to give all and get nothing, so its mates served it before those who lagged.

Stripes at first held for any help. In `hops/short_hops`, boxes on hops too short to time pass for a site, and one behind three lossy hops then held up its equal part:
2.47 on one seed of 20. With stripes only on a link that has proved wide, the worst of 100 seeds takes 1.65.

**Real peers often got no deputies at all.** On the link bed, four teams of eight took 1.76, against 1.31 in the simulator, and only one team ever asked for help.
The gateway kept the best rate of any batch for 30 s, and a busy host bunches batches. It now takes the middling child's rate, averages the times, and keeps the best of those.
The same run then took 1.36, though the bed called it invalid because its switch was late. On another seed the old build was lucky: 1.37 against 1.31, both valid.

## With a cast

A hundred sites behind three sources must each pass on nearly one copy. The caster did that itself, and a cast yields to unicast.

| Step | Switches | Median peer |
|---|---|---|
| As it was | 2.92 | 2.10 |
| No member passes for wired unless the way to its mates has the queue, and it hears well | 2.17 | 1.83 |
| Members serve outsiders for a busy caster | 1.96 | 1.56 |
| Outsiders leave a caster that redirects them at once, and the trigger asks that the cast has had to wait | 1.68 | 1.47 |

The first fault was the larger. The gateway's round trips met the queue of its own downlink, and no member's did. Each took that for proof that it was wired, took the job,
and was then displaced in turn. On a channel that all share, the two steps together took ten teams from 1.85 to 1.70. There a site's channel carries three copies, and the bound counts two.

Leaving any member that redirects at once gave 1.63, but an outsider that cannot reach the gateway depends on that member.

## Larger fleets, on a seed that nothing was tuned on

The later build has other changes too, and its simulator lets peers fall back to TCP.

| Fleet | e70d9b1f | 7da93488 |
|---|---|---|
| `wide` | 1.40, with 6.1 copies | 1.32, with 3.4 |
| Eight sites of 40 with a cast, 20 MB | 2.66 | 1.52 |
| Eight sites of 100 with a cast, 20 MB | 2.60 | 1.55 |
| Three sites of 100 with no cast, 12 MB | 1.60, with 15 copies | 1.56, with 14 |
| 100 sites of eight with no cast, 5 MB | 2.67 | 2.63 |

The bounds of all but the first are 6 to 14 s, so the start counts for much. At 073421ac, 100 sites of ten with a cast took 1.81 for 20 MB.
Of its 20.7 s, about 4 went to the start and 3 to the tail. From the eighth second to the sixteenth, data came at 1.19 times the bound's pace.

## What stands in the way

- **The start costs about 2 s more than in a flat fleet,** since help is asked for only on proof. Forcing it gained 0.06 in the median of small wide.
- **Large sites with no cast take many copies:** five in sites of 40, and 14 in sites of 100. Up to twice as many members as there are places take themselves for deputies.
  A bonus for those in office took two sites of 40 from 6.2 to 5.4 on one seed. The rest was not traced.
- Scoring members by their batches alone left sites with no gateway for seconds, since those who had never served still gave their guesses.
