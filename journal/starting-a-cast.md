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
