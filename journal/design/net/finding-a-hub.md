# Finding a hub, and starting a crowd

## The problem

On the link bed's `hub`, one source of 1 Gbit/s serves 120 stations whose uplinks have 0.5 Mbit/s. Stations trickled for minutes. The simulator
showed the same: the source's uplink was under 35% busy from 40 s on, and four stations were unfinished at 2.9 times the bound.

A peer took at most 64 neighbours, and lent more places only to peers that had hardly any neighbours or no data at all. A station with 32 thin
neighbours was neither. Once that was mended, each run still left a few stations behind, for six other reasons.

Figures are simulated unless said, and are the last peer's time over the bound. Most steps were judged on one to four seeds, which were also tuned on.

## Finding a holder

| Option | Verdict, by reasoning |
|---|---|
| Every hungry peer queues at its first contacts | It finds only first contacts. 5,000 hungry peers would also crowd out those behind NATs, who have nobody else |
| A holder with room dials more peers | It cannot tell who still lacks something, so the last few are found by luck |
| **A hungry peer asks a neighbour who feeds it better** | Only the needy pay. Nobody dials a holder that has not been seen to deliver |

A holder then takes three neighbours for each child, and three children for each downlink that it could fill. That replaced the estimator in `Turns`
and its limit of 256. With all 120 as children, the existing weights make them end together.

## The steps on `hub`

| Change, on top of those before | Result |
|---|---|
| Referrals, and places by children | Median 50 s against a bound of 45 s. Over three were unfinished at 70 s, and had taken their thin parents' queues for their own |
| Hunger goes by the spacing of datagrams, not by rate control; a holder that promises 1.5 times the budget is always tried | 1.51 |
| A downlink starts again when a flow shows four times its link | 1.20 and 1.30, against 1.44 and 1.21 without, at a later stage. This is weak evidence |
| It recovers quickly after an overflow at under an eighth of its link; `Hops` scouts only those who promise more | 1.18 to 1.42 on four seeds |
| A busy sender's queue is overlooked up to 85% of the link, if nearly all senders are busy | 1.16 to 1.28. Laggards had stood at exactly half their link |
| A queue that only one report suggested fades in a second | On a new fleet with uplinks of 0.25 Mbit/s: 2.48 to 1.48. A source may never report again, so half of the station's own uplink queue stayed in the path for good |
| No ceiling for drops at under half the capacity | Seed 11: 1.40 to 1.21. Seeds 12 to 14: 1.19 to 1.21 |

## Starting

With 5,000 peers of 1 Mbit/s, the sources' downlinks were half filled by repeated dials while their uplinks were 4% busy. The allowance for handshakes
was a twelfth of the data delivered, and nine thin children deliver little. So callers were ignored, and the median peer heard of the version after 11.6 s.
Callers may now have what confirmed handshakes have shown the link to carry, less twice the data. 99% hear within 0.7 s, and have 1% of 10 MB within 9 s.

A peer has at most eight dials under way, with two copies before a reply can come. Six dials with one copy formed the graph too slowly.
In a fleet without labels, 60% of all reports were pings to neighbours that might be near. Those now slow with the neighbour's age.

400 peers of 100 kbit/s held three sources of 10 Mbit/s to 13% of their links, which took the median of their children's queues for their own.

| Change, on top of those before | 250 kB |
|---|---|
| None | 3.6 and 4.0 |
| The above, and two parents | 3.26 |
| Children far thinner than the uplink count by their least tenth | 2.46 |
| No relays on links so thin that a packet hides the distance; a referral must repay its handshake | 2.51. Without any relays, 2.24 |
| Half a packet's time is not a queue | 2.37, and 2.35 on a new seed |

Places by children slowed a small update to 100 peers behind port-changing NATs. A child had its 20 kB between two counts, so sources with room often
lent only three places, and the last peer took 9.0 to 12.1 s on eight seeds. With room, borrowers that have just been served now count as children:
5.3 to 9.7 s on twelve seeds, on which the rule was also chosen. Counting them only when there was no child at all gave 6.5 to 11.0 s.

## What failed

- Ending the requests of poor parents once a holder promises enough. It gained nothing on `hub`, doubled the useless packets of `cellular`, and raised
  the drops of `satellite` fourfold.
- Ignoring parents under 15% of the rate, or keeping only three beside a holder. The laggards stayed.
- Overlooking a sender's queue up to 85% whatever the other flows say. `cellular` waited 96 ms, not 68.
- A faster go. With 600 peers every card had come by 16 s, but the count ended at 41 s, since it waits for each peer that moves to a shorter way.
  Putting those moves off gave 22 s. But six of 200 runs with restarts or many watchers then failed, against none. [The patch](finding-a-hub.patch) has it.
  We first blamed long handshakes and the search for lifelines, and changing those did nothing.

## On real processes

One run of `hub` on four shared cores, before the last step above, had a median of 1.21 times the bound. Two stations lagged, and one was unfinished at 2.0.
Later runs delivered under 60% by then. One cause was that a busy source gave way as a weak laptop does, and kept a single child. That is mended, but the
only run since was on an overloaded machine and was no better. So the real figure is not known.

## Left

- A thin uplink beside a fast downlink drops half its packets for its first 12 s, and its own reports with them.
- On links of 100 kbit/s the slowest peers hold their downlinks at about half, behind their parents' queues.
- Control traffic at 1 Mbit/s is 4.3% with 100 peers.
- Peers that are short of processor time still set off a storm in the simulator. There a batch of datagrams shares one time of arrival, so a thin
  link seems fast and takes 45 neighbours. Real peers have the kernel's stamps, so the real storm may have another cause.

**A mistake in the rule for doubtful drops.** Such a cut set no ceiling, and also dropped its trial. So a cut for mere loss was never undone, and at 70% loss seven fleets
of 80 took over 1.47 times the bound. With the trial kept, one does, and the next takes 1.32. The matrix's `fleet/heavy_loss` showed it.

**A thin child's packet waits for a whole packet before it.** The source at first discounted half of one. With 120 children at 100 kbit/s, three runs in 16 then left its start at a tenth of its
uplink, and the median child took 2.5 to 3.2 times its bound. Discounting a whole packet gave 1.37 to 1.52 on twelve seeds.
