# How a cast starts

## The problem

In 025a61c a cast often failed to start: after restarts, when laptops came one by one, and always with 200 on one channel. A full channel
made its members seem far away, the probe's trains dropped each other, one bad train decided, and a failure banned casts for 10 s.
Commit f99deb5 replaced that start. Figures are the last peer's time over the bound, simulated unless they say otherwise, with one or two
seeds each. The running cast changed at the same time, so the gains cannot all be told apart.

## What was chosen

- **Probe under the fleet's secret, not the cast's key.** Whoever hears a call can answer it, even before a handshake. The data keeps its random key.
- **Ask before timing.** Where multicast does not arrive, only small calls are spent. Only the 16 lowest lots go on answering.
- **Pause unicast for the trains.** Other traffic spreads a train. In a small fleet the pause takes 0.1 to 0.5 s, and up to 0.9 s under beacons.
- **Tell a switch by what it carries.** If the members together get more than one link carries, each has its own, and a cast must gain
  threefold. The test takes 0.4 s, and is skipped once members miss different calls. On real sockets a bystander then lost no packets.
  A test of half duplex by delay was not built, since real Wi-Fi has a queue for each station.
- **Hearing the group makes a namesake a member of the site.** Three uneven fleets had formed no site and got no cast. Two then took 1.58 and 1.47.
- **A capped peer joins the group only when told that the cast fits,** since a switch goes on sending after it has left.

## A crowd

| 200 laptops on 15 Mbit/s, each change on top of the last | All on the cast | Over the bound |
|---|--:|--:|
| The new probe alone | | Over 2, with 52 to 91% dropped |
| Three dials at a time inside a site, slow repeats, and answers from newcomers | Over 13 s | 1.75, 1.41 |
| Ask any neighbour for the key, and often | 5 s | About 1.3 |
| Stop dialling at two neighbours | 7 s, and over 9 s in one variant | |
| Dial on until the key has come, and send it unasked | 7 s | |
| With the [new running cast](running-a-cast.md) | | 1.22, 1.23 |

Forty laptops then took 1.11, and a thousand 1.29 (one seed, with a slightly later build). What remains at 200 is the handshakes and first
reports, about 2 s of the channel.

## Wrong guesses, and what is open

- The probe was expected to be the whole problem. But even 40 laptops filled 60 Mbit/s for a second just by meeting each other.
- A pace that seemed to collapse was a misreading: the simulator's hollow packets are short.
- On `wifi` the crowd's gateway served other sites over the air that its cast needed, and took 1.37 to 1.43. Promising outsiders little gave
  1.31 and 1.40. Refusing them gave 1.23, but would stall a chain of sites. Having them skip a holder that promises far less than another gave
  1.18, but stalled peers in five fault tests. Judging the promise against what really arrives gave 1.20 and 1.15, and passed those.
- On `dozing` the crowd takes 1.5 times what its path allows, and its wired box 1.7 to 1.9. Why the box is slow was not found.

## Crowds whose sources are elsewhere

Ten of 100 uneven crowds did not finish. Counting their bytes by kind showed one cause in the seven that were traced. Nobody calls until a gateway has
the index, and until then each laptop dials twenty others. Sixty-four laptops offered 7 Mbit/s of dials, 4 of lists and 2 of reports to a channel of 5.5.
Half or more was dropped, so connections were doubted, and pings alone then took 6. Up to 58 laptops led the site, or none did, and no train arrived whole.

| Option | |
|---|---|
| A budget for each peer's upkeep | It would drop the wishes and keys with the dials, and the channel's rate is not known yet. Not built |
| A new cast's key sealed under the last one's | A revoked member could follow the chain. Not built |
| **Greet the LAN before dialling, and elect over it** | A greeting is a tenth of a dial, and everyone hears it |

| Each change on top of the last, one run each | Seed | Over the bound |
|---|--:|---|
| Greetings, two neighbours, election on the LAN, a leader that probes unasked, and [casting onward](casting-onward.md) | Seven of the ten | 1.22 to 2.11 |
| Members do not stand against a caster | 2016 | Over 1.9, with a new gateway every few seconds, became 1.30 |
| A box proves by its round trips that it is wired | 2035 | 2.18 became 1.32 |

What failed on the way:

- **Whole lists on the LAN.** Under beacons a list is older than it says, so stale scores circled and nobody led. Each candidate now speaks only for itself.
- **"No loss in 1,000 packets" as proof of a wire.** With 5% loss in runs of 64, half the crowd had that proof, and they took the job from each other for 6 s.
  The streak must now be 25 times the crowd's gap between runs, and a member claims the job ever more seldom.
- **Letting a cast run on unless unicast seems twice as fast.** It now gets that benefit only once it has paid for 8 s.
- **Awaiting a cast without news.** Half the members missed an update's patch, and the channel carried 4.4 copies. Members now hear of patches in any case.
- **Awaiting for as long as calls come.** A peer that could not get the key waited for good. The fault suite found that, and the limit is now 10 s.
- A gateway that was short of outsiders kept its own members as spare contacts, and parted from them again at once. That took 1 Mbit/s of 10.

A slow laptop can still be elected, since uplinks are not probed in a crowd. With 200 on one channel the figure is 1.20 to 1.21.
