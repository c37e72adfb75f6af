# The handshake

## The problem

Start-up counts in the headline figure, and a handshake is two or three lossy legs: at 30% loss each way, an initiation
and its reply both arrive only 49% of the time. The last of 60 peers, not the median one, sets the result. The handshake
must also give strangers nothing, and may not use the calendar, because clocks are wrong after a flat battery.

## Pattern

`IXpsk0`, chosen on paper and not measured against others. A newcomer knows an address and the fleet's secret but not the
responder's key, which rules out WireGuard's `IK`. `XX` costs a third message before the responder knows who is there.
With `psk0` the first message fails before any key agreement: a stranger's initiation costs 4.5 µs, against 480 µs for a
handshake's two ends (`bench-link`). Both messages, and a datagram under each cipher, match dissononce byte for byte.
[Reading the specification](../testing/reading-the-sources.md) later changed how the keys around the handshake are made.

The price is that an initiation can be replayed. WireGuard stops that with a timestamp, which we cannot use. Tickets are
remembered instead, which covers the peer that first answered but no other.

## Copies in place of time-outs

Seconds until the last of 60 peers has 12 neighbours, for seeds 1 to 5 of `bench-membership --peers 60` (simulated,
100 ms, 30% loss each way), at commit 190cb22 with only the constants of `DialOptions` and `kEagerDial` changed:

| Schedule | Three contacts | One contact | Sent by each peer in 30 s |
|---|---|---|---|
| a copy every second | 3.0, 2.5, 3.3, 3.7, 2.0 | 5.3, 7.0, 8.6, 11.6, 7.1 | 69 to 80 KB |
| gaps from 25 ms, doubling to 1 s | 0.6, 0.6, 0.5, 0.5, 1.2 | 1.1, 6.3, 4.5, 4.5, 2.3 | 79 to 85 KB |
| the same, but at most 250 ms for first contacts (chosen) | 0.6, 0.6, 0.5, 0.5, 1.1 | 1.2, 1.9, 1.7, 1.8, 1.6 | 79 to 86 KB |

Copies cost 5 to 10 KB a peer. The medians with three contacts hardly differ (0.42 against 0.37 s), so a test of the median
would have kept the time-outs. The fear was that 5,000 peers' copies would drown three contacts at 40 Mbit/s. They do
overflow the queues, but the last peer has its 12 neighbours after 2.2 s. That simulation charges no CPU time. A real
contact spends about 0.24 ms on each newcomer, so over a second on 5,000 with a server's core, and several times that with a
laptop's.

## Noticing a restart

A restarted peer cannot send a reset: it cannot tell an old neighbour's datagram from a stranger's. So the neighbour dials
again when its pings go unanswered. At 35% loss each way, 58% of pings fail, so such dials would often replace healthy
connections. The initiation therefore names the doubted connection, and a peer that still has it answers on it. A test
runs eleven hours at that loss with no replacement.

## What was wrong at first

- A dial that came back to its sender marked the address as the peer's own, for good. An eavesdropper could have cut a
  peer off from its contact with one reflected datagram. Found by reading; the mark is now only a hint.
- Pongs went only to the proved address. When both ends moved at once, each checked the other's new address, each answered
  to the old one, and the checks kept the dead connection alive for ever. The simulator's fault suite found it. An address
  check is now answered where it came from, with no more bytes than came.
- One connection for each identity looked obviously right. But laptops are imaged from one disk, and a fleet of clones
  would have taken every dial for a dial to itself. Connections are now unique for each start of a peer.
