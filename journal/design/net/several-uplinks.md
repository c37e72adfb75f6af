# Several uplinks

Figures are from real sockets: 60 MB from two sources, as time over the bound of both links together. Each is one run. A link is Mbit/s, round trip in ms, and loss in percent.

**The problem.** A laptop used only the system's default route: 2.13 with two equal links. When that link died with its interface up, it stalled for good.

## Using both

While it fetches, a peer dials its active parents again by each other uplink, with the interface's index in `IP_PKTINFO`. So one socket does it all, and arrivals
keep their order. We first meant to spread new dials over the uplinks. That needs no second connection, but does nothing for a lone source.

| Links | One controller | **One for each uplink** |
|---|--:|--:|
| 10/60/2 twice | 1.09 | 1.09 |
| The same, with a lone source | 1.11 | 1.10 |
| 10/60/2 and 5/600/20 | 1.13 | 1.10 |
| 10/100/30 and 10/600/30 | 1.11 | 1.13 |
| 1/600/2 and 15/100/2 | 1.14, and 81% dropped at the thin link | 1.11, and 3% dropped |

Speed alone would not have shown the need for the second controller. An earlier prototype of it was unsteady. That one chose parents over both uplinks together, and this one chooses for each.

A cable beside a radio is the same case, with the peer's other address in place of another interface. Moving to whichever path has the shorter round trip was
rejected unbuilt: an idle radio answers sooner than a cable that is in use.

## Leaving a dead one

The silence that turns a peer to [streams](streams-over-tcp.md) also has it dial by its other uplinks. The first to answer takes all its traffic. The first link died after 10 s of these runs:

| Connections | Seconds in all (the least is about 40) |
|---|--:|
| Follow to the new uplink, as when a laptop roams | 48 to 53 |
| **Are made afresh** | 43.4 to 43.6 |

We take it that the longer path passed for a queue.

## What it must not do

- **Spend money.** A phone that used to idle would now be filled. So no second uplink is used until NetworkManager has said whether it is metered. We run `nmcli`, since
  libsystemd has no static build in Debian 12.
- **Bypass a VPN.** The physical interface keeps its default route under one. So there is no choice unless the system's own way is a default route too, and from a tunnel only to other tunnels.
