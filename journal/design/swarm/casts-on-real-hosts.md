# Casts on real hosts

## The problem

The first casts worked on a plain LAN, and silently stopped working on several ordinary ones. A review by a language model tried the real program
between network namespaces, with the kernel's own multicast, bridges and firewalls. Each figure below is one such run on a busy machine.
The LAN is a holder and six laptops on 20 Mbit/s, each losing 20%. No real radio, router or satellite receiver was used.

| Network | Before (025a61c) | After (f054905) |
|---|---|---|
| Firewalls open on the two documented ports, 10 MB | 8.3 copies on the air, 34 s | 1.5 copies, 7 s |
| A snooping switch that forgets members after 5 s, 24 MB | 5.0 copies, 48 s | 1.6 copies, 17 s |
| A receiver with no address | Nothing | Complete |
| A sender's interface made anew with its old address | Silent in the review's run. A later run passed by luck of timing | Complete |
| A reverse-path filter | Nothing, and no word why | Nothing. The log and `status` name the filter and the route to add |
| The modem is not on the default route | 30 MB down the office's line, unannounced | The same, but the log and `status` name the interface, and an option chooses another |

## Choices

**The port.** Casts had two ports of their own. The peer's own port, 7400, would need no firewall rule at all, but it is exclusive, so two peers on one machine could not both hear a group.
The beacons' port, 7399, was already shared and documented, so casts use that. Each group's socket is bound to the group's address, and the beacons' socket declines groups that it has not joined.
An IPv6 group of link scope can be bound on only one interface, so the LAN's group has a wider scope and a hop limit of 1.

**Joining.** A lost report and a forgetful switch look the same from the laptop: silence. A join at a fixed period would have to be frequent to help, and a crowd would pay for it all the time.
So a peer leaves and joins again after 0.4 s of silence, and then at doubling gaps of up to two minutes. While a cast runs, that costs nothing. It does not work for two peers of one fleet on one machine,
since the kernel reports only when the last of them leaves. Each membership has a socket of its own, because Linux allows one socket 20, and a machine with containers has more interfaces than that.

**Several LANs.** A holder cast only towards whoever had asked first. Sending each packet on every interface would hold a cable to a radio's pace, so each interface gets a cast of its own (246b459).
They are told apart by name, so that a replugged one does not get two.

**Order.** The group's socket was read first, and a peer's time never goes back. So unicast probes seemed to arrive all at once, and unicast looked many times faster than it was. Arrivals are now merged by the kernel's stamps.

## What no program can do

- **Know which interface is the modem.** Broadcasting on all would deliver, but would also fill the office's Wi-Fi for as long as it ran. The peer follows the routes. With no route and several interfaces it sends on none, and says so.
- **Hear what the reverse-path filter drops.** A packet socket would, but it needs a privilege that the service gives up, and it would pass by the operator's firewall too. The peer watches the kernel's count of such drops while its group is silent.

## Testing without a race

The earlier system tests counted copies, which depends on when the cast begins. We first held back unicast data with a firewall instead, so that only a cast could finish. After 15 s the peers rightly
decided that the path drops full-size packets. Now the tests set caps under which a cast pays whatever the timings are, and assert only that its packets arrive and are of use.
They pass on one core that ten busy loops share. With joining again switched off, the test of the forgetful switch fails.
