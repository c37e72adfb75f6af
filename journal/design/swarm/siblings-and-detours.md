# Relays on one switch, siblings and detours

Figures are the last peer's time over the bound, simulated, as geometric means. *Small blackout* has three laptops in a team, and *small errata* is as in
[the earlier page](what-a-path-delivers.md). One run of the first varies by about 0.1 and of the second by 0.4, so five or twenty seeds show only large effects.

## What was kept

**A box on the same switch is found by loss.** In `school`, each room's gateway fetched over the dish and lost a fifth of that, while the box fetched from the rooms.
The rooms' links are too short to time, and loss counted only if the *source* was within 25 ms. It now counts if the *relay* is.

| | Before | After |
|---|---|---|
| `school`, seeds 11 to 14, with other changes too | 1.46 | 1.23 |
| The same on the link bed, one pair | 1.47 | 1.26 |
| `hops/rooms`, 20 seeds, this change alone | 1.36 | 1.15 |

**A flat fleet's equals stay in use.** Among 200 equal peers at 1 Mbit/s, three in ten took some neighbour for a relay, and most holders were passed over, because queues hid
their true round trips. That could hold a peer to one slow parent, as some of 5,000 real peers were for minutes. Where six or more holders that would be passed over are within 1.5 times
a relay's round trip, none of those is. With 300 peers and two seeds, the median went from 1.51 to 1.46, and the last peer stayed at 1.63. The stall itself was not reproduced.
Giving no holder any role made 200 peers slower: 1.47 against 1.35.

Twelve nested fleets took 1.26 without these two and 1.27 with them. The two slowest went from 1.63 and 2.00 to 1.79 and 2.12.

## Where `blackout`'s time goes

North's teams need about 48 s, against a bound of 26.7. These parts are read from two timelines.

| Part | Seconds |
|---|---|
| Headers, and the teams' own loss once the box is dead | About 8 |
| The start over the satellite | 3 |
| Noticing the death, a round trip, and three controllers that overshoot on one link | 4 to 5 |
| Second copies: each team fetches the rest of what the box had begun, and all ask for the last segments | 5 to 7 |

The regions also fetch from each other through their thin uplinks, before any fault, since idle sources take the regions' queues for their own and call themselves crowded.

## What failed

The first and fourth rows are in [the patch](siblings-and-detours.patch).

| Tried | Small blackout | `valley` | Small errata |
|---|---|---|---|
| Leave a begun segment to a sibling while fresh ones remain | 1.81 to 1.74 | 1.39 to 1.41, with five times the drops | |
| Also never fetch from afar what a sibling holds | 1.81, and once 2.13 | 1.43 | |
| With the first, never use a holder that is further than a source. This hurts behind thin sources | 1.74 to 1.70 | 1.41 to 1.33 | |
| With the first, pass those over only while the sources fill the way in | 1.78 | 1.47 | |
| With the fourth, give a silent relay 0.7 s, not 1.5 | 1.79 | 1.38 | |
| Follow a relay's dry piece for 4 s, and be more patient on long paths | | | 2.45 to about 2.2 on 20 seeds, but 2.06 to 2.19 on 30 fresh ones |
| No fallback to TCP while data comes | | | 2.44 to 2.31 |

## What stands in the way

- **A false fallback to TCP.** The simulator has modelled it since 9dde7fc3, and the link bed always did. Without it, small errata took 2.09 against 2.44, and `valley` 1.36 against 1.47.
  Five or six of errata's sixteen peers gave up on UDP at their start, before any outsider had answered. So figures from before that commit do not pair with later ones.
  On seeds 11 to 14, `valley` took 1.31 at e70d9b1f and 1.58 at 7da93488, and `blackout` 1.74 and 1.83. Whether the fallback explains all of that was not shown.
- **Branches without a machine.** In nested 9110, a box and a sibling split their shared link, and the box then fetched through that link again at 68% loss.
  For its first 30 s it took its own child for a relay, whose round trip to the source had met less of a queue.
- One rule of prices in place of the roles is still not built.
