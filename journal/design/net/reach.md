# Reaching every laptop

## The problem

In 0.1.0 being connected meant holding one of 48 places, which nobody gave up. Behind a carrier's NAT only the sources can be
dialled, so everyone after the first few dozen was locked out: 406 of 500 simulated laptops had no copy after 300 s, where the
bound is 127 s. Behind ordinary NATs peers met by luck, and 500 took 33.6 s against 28.0 s with no NAT. 250 peers also kept a
40 kbit/s source from delivering 40 kB at all.

Figures here are simulated, at 100 ms and 30% loss, on one seed unless they say otherwise, and with the rate control of 0.1.0.

## Contacts and neighbours

| Option | For | Against |
|---|---|---|
| Make every connection a neighbour, and make neighbours cheap | No new state | Five parts walk all neighbours every 2 ms |
| A turn is a new handshake | Nothing to reset | Each turn breaks the census's edge and costs a key agreement |
| **Rounds on one connection** | One small message, and the census sees nothing | Both ends must forget the last round at the same point |

This was reasoned, not measured. Request ids restart in each round, so a late packet of one round could have joined another blob
in the next. The link therefore drops all that was sealed before the terms that begin a round. That missed one thing, which the
fault suite found on seed 258: a relay's retraction was lost with the old round, while its packets were still known by the
connection's salt, so an honest peer was accused. Each round now has its own salt.

News for a contact is a cursor into the heads, in the order in which they were learnt. A hash of the whole catalogue would be as
small, but says only that something differs, and for two peers with different publishers it would differ for ever.

## How many turns at once

One 300 Mbit/s source and 170 laptops of 10 Mbit/s, of which about 35 fill it:

| Rule | Children at once | Last over the bound |
|---|---|---|
| Double until admission calls the uplink full (500 laptops, 100 Mbit/s) | up to 255, with 4 to 47% dropped | not run to the end |
| Also full when delivery stops rising | 165 | 1.18 |
| And while rate control is the limit | 94 to 168 | 1.12, 1.14, 1.15 |
| And only lasting room counts (kept) | 37 at first, and up to 132 | 1.14, 1.15, 1.18 |
| With turns of 10 s near the end of the queue | | 1.16, 1.17 |

Admission never called the link full, because many children each ask for little. Short turns gained nothing, and were removed.
The count still creeps up, since that controller reads a standing queue as room.

Small bundles showed the opposite fault. 600 laptops took 42 s for 0.2 MB, because most of a short turn goes on starting and only
children that were getting data were counted. Counting lent places gave 16 s.

Making a source part from neighbours that have other parents, in favour of those that have none, was tried on a tenth of the mixed
fleet. The last peer took 64.4 s against 62.8 s, so it was removed.

## A tenth of an unknown uplink

A crowd arrives before any data has measured the link. These were tried with 250 peers on 40 kbit/s:

| Credit is earned by | Result |
|---|---|
| Data sent, with no limit before the first child | Nobody finished. Rate control sends at least twice what this link carries, so lost data earned credit |
| The rate that children report, and the limit lifted after one copy | 116 of 250 after 120 s |
| The same, with the later limit at half of that rate | Nobody in 300 s: the reported rate counts packets that the queue dropped |
| That rate less the reported loss (kept) | All, in 102, 119 and 123 s. With real processes, 134 s |

One copy needs 11 s, and ten peers alone take 23 s. Most of the rest is that floor of rate control, which keeps the queue full.

A strict tenth then made ordinary fleets slower, three times over.

- 70 peers on 2 Mbit/s need half a second of the link to join, and some were still outside after 3 s. So some of the link is
  advanced as soon as its rate shows.
- With 5,000 behind ordinary NATs, 300 Mbit/s sources sent under 14% of their rate for 2 s, while rate control sped up. Confirmed
  handshakes show a fast link sooner. With those, and with five introductions at a time from a contact, laptops had 2.9% of the
  bundle after 3 s, in place of 0.8%.
- Parting from idle neighbours whenever credit was short took the matrix's `thin` from 2.7 to 3.1 times the bound, since they all
  came back. Now only a source in its first copy does that, and only while it is deferring dials.

A deferral costs about 100 bytes against 1,500 for a handshake with its referral. It names only peers whose addresses a handshake
has proved, or a replayed dial could aim a crowd at a stranger.

With 300 peers behind port-changing NATs and a source capped at 1 Mbit/s, control was still 30% of its traffic. Turns ended and
began in a loop, and each change made the peer ask for addresses again. Mending both gave about 14% over the first copy, and 5 to 7% at its end.
With no cap, the controller of 0.1.0 overflowed that link for 90 s, as it does briefly with 48 such peers and no turns at all.

## Introductions

The teller could have both ends dial whenever it names a peer. That costs a first contact 16 more messages for each newcomer, in
fleets that mostly need none. So the dialler asks, after two silent round trips, or at once if the other is known to be filtered.
Its own copies have opened its NAT by then. The limit on how often a peer behind NAT is named, and the `invited` message that
[membership.md](membership.md) describes, are gone.

## Paths that work again

- The host kept a table of which local address each correspondent had written to, and replied from that. A relay's own dials
  were held to it too, so it stayed on LTE or was cut off. Now only a responder keeps an address, in its connection.
- A router that has a wrong entry keeps it while packets come, and forgets it after 30 s. A pause cannot meet a limit of 30 s, so
  every third dial leaves from another port. The case took 7.8 s.
- The first version of the sockets for stuck interfaces passed its unit test and failed with two real interfaces: Linux lets a
  socket share a port only if every socket on it allows that.
- Never giving up on a missing peer filled a sleeping laptop's socket with three hours of dials, and its replies took 9% of its
  uplink in place of 3%. The gap now grows with the absence.
