# Membership messages, version 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

Membership decides whom a peer is connected to. Its messages travel on channel 3 of the [link](link-in-0.3.1.md), whose version
they share. Any of them may be lost. Unknown messages, and bytes after a known one, are ignored.

| Word | Meaning |
|---|---|
| contact | A peer to which this one has a connection. That alone carries only news, status and introductions. A peer holds up to 16,384 |
| neighbour | A contact with which this peer also trades data |
| first contact | An address from `--peer` or `fleet.toml` |
| lifeline | A connection that a [resting](#resting) peer keeps awake |
| lonely | It has fewer than 12 neighbours, or fewer than 4 outside its site. A member that does not fetch for its site is lonely only with none outside |

## Messages

| Byte | Message | Rest | Meaning |
|---|---|---|---|
| `0x30` | ask | | Send me peers. |
| `0x31` | peers | two lists | *Near* and *far* from the receiver: each a LEB128 count of up to 16, then that many records. Also sent unasked to a new neighbour that dialled. |
| `0x32` | terms | serial (LEB128), terms, news (sized), two lists | The sender's [terms](#terms). They are repeated until a receipt comes, and only a higher serial counts. |
| `0x33` | receipt | serial (LEB128) | Those terms have arrived, with their news. |
| `0x34` | part | | I have neighbours to spare. End our round as neighbours if you do too. |
| `0x35` | introduce | short id (8) | I am dialling this contact of yours. Have it dial me. |
| `0x36` | meet | a record | This contact of mine is dialling you, so dial it. |

A *record* is the first 8 bytes of a peer's identity, a byte of flags, and an address. Bits 0 and 1 of the flags are the
peer's [access](#who-can-dial-whom). Bits 2 and 3 count further addresses, which follow. This release sends none and skips them.

For example, `31 00 01 a1 a2 a3 a4 a5 a6 a7 a8 01 04 0a 00 02 01 e8 1c` gives no near peer and one far one, which anyone
can dial at 10.0.2.1:7400.

The note in the handshake has three bits. Bit 0 insists on being a neighbour. Bit 1 says that the responder is a first contact.
Bit 2 marks a *last call*, whose dialler is about to take the responder for absent.
The advice in a deferral is a LEB128 count and that many addresses.

## Terms

| Field | Form | Meaning |
|---|---|---|
| round | LEB128 | It starts at 0 and only rises. The two are neighbours while it is even |
| flags | 1 byte | Bits 0 and 1: the sender's access. Bit 2: it *keeps* the connection. Bits 3 and 4: its need, which is 0 for none, 1 if it lacks something, and 2 if it is also getting nothing. Bit 5: an address follows. Bit 6: it [rests](#resting). Bit 7: it is *full* of lifelines |
| audience | 1 byte | The number of bits in the count of peers to which it can pass data on |
| remaining | 1 byte | How much of what it needs is left, in 32nds and rounded up, once it has had to wait for a turn. Otherwise 0 |
| inside | an address | Its private address, told to a first contact that sees it at another. The contact gives it in place of the public one to peers of the same locality that come from the same public IP address, and to nobody else |

Either end stops being a neighbour by raising the round to an odd number, and proposes to become one by raising it to an even
number. The other end agrees by saying the same number, or declines with the next. A peer with no room starts with round 1,
and puts other peers in those terms.

Each round starts the [swarm's](../swarm/swarm-messages-in-0.3.1.md) exchange afresh. On the terms that begin it, the receiver drops whatever was sealed
before them, and the connection's salt becomes `mix(first salt + round)`. So a late packet never joins a later request.

A lonely peer keeps its connections to its first contacts and to 8 others, or to one if it does not fetch for its site. A
starved peer keeps those to its first contacts. It says so about a second after connecting. A connection that is no
neighbour's, and that neither end keeps, is closed after 3 s by the end that dialled, unless the census uses it. Only an end
that keeps a connection pings on it.

**News** goes both ways on a kept connection that is no neighbour's. It is the newest head of each name, each one
sized, in the order in which the sender learnt of them. A peer proposes a round to a contact that brings a head that is new to it.

## Resting

A peer *rests* once it has had nothing to fetch or serve, and no new head, for 6 s. It stops as soon as it lacks something, hears of a
version, gains or loses a copy, or has no connection left awake. It also wakes for a [question](../fleet/census-in-0.3.1.md#witnesses) about heads, and when a count
calls one of its neighbours in vain. Serving a newcomer does not end a rest.

A resting peer keeps two connections, its *lifelines*: one out of its site, and one inside if it can. It prefers first contacts, then those that it already keeps, and then the lowest
salt, so that two peers often choose each other. It takes on one more that another peer keeps, and tells any others that it is *full*.
They move if they can. A peer that is some other's first contact takes on any number, and keeps all its own first contacts.

| The two ends | The [link](link-in-0.3.1.md#a-connections-life) is |
|---|---|
| One has work, and it is a neighbour's or that end keeps it | active |
| Both rest, and one keeps it or a census tree uses it | quiet: a keepalive each way every 28 s |
| Both rest, neither keeps it, and it is a neighbour's | dormant: nothing is sent, and it wakes with no handshake |
| Both rest, and it is no neighbour's | closed |

A peer that wakes says so to all its neighbours. Behind NATs that opens the way again, because the other end wakes at about the same
time. A dormant neighbour that does not answer stops counting after about 6 s. A peer with 36 neighbours closes a dormant one for each newcomer, and neither end dials the other for that.

A resting peer dials a first contact, after 4 to 44 s, and makes it a lifeline, if it is more than 5 hops from an
[anchor](../fleet/census-in-0.3.1.md#being-in-touch), if it is an anchor itself, or if fewer than two peers have room for it. One that is cut off
also tries up to three dormant neighbours outside its site.

## Turns

Contacts that keep the connection and have a need wait in a queue, by their time of arrival. Each bit of audience counts as
five minutes of waiting, and getting nothing counts as 30 s. Whether anyone watches the fleet plays no part.

A peer lends 1.4 times as many places as were last too few to fill its uplink, and more while it has room, up to 256 neighbours
in all. It lends about three for each of its children's links that its uplink can fill, at most. A turn ends when the need does, when it brings nothing (which costs no place in the queue if the uplink was full), or
after 60 s. It ends after 5 s if the first in the queue has a larger audience.

Once the queue is at most twice the places, the furthest behind go first, so that all finish together: each 32nd that remains counts as
5 s of waiting. A neighbour that is three 32nds ahead of the first in the queue then makes way for it. While anyone waits,
neighbours that have other parents get at most a quarter of a full uplink's children.

## A crowd

| The peer | May send, besides data and the census |
|---|---|
| A source, until its children have received one copy | A twelfth of the data that reaches them. A 36th of the bundle, or two seconds of the link as its children and its handshakes show it, is advanced, and at least 6 kB. For a copy that takes a minute or more, that makes about a tenth of its traffic |
| The same, while no child asks | 100 bytes a second, and four times as much in each further second |
| Any other, once data has filled its uplink for 6 s | Half of the rate that it then delivered |
| The rest | No limit |

Without credit, a peer still answers until more than 32 have called in five minutes. It then answers dials with [deferrals](link-in-0.3.1.md#come-back-later). During its first copy, a source then also parts from idle neighbours. A deferral
names up to four peers to use as first contacts, one of them the same for a whole site. It asks for a wait of half as long as the
crowd has lasted, from 0.15 to 60 s. With 32 callers or fewer, it is at most 0.5 s for each. The dialler waits up to twice that. It comes back only if it is still lonely. Deep in
debt, the peer defers only last calls, and answers nothing else. For 10 s after it has turned any dial away, it defers last calls even with credit. That deferral carries no advice, so that more fit a thin link.

## How many neighbours

| Neighbours | The peer |
|---|---|
| under 32 | dials more. For about its first second it stops at 20, as others are about to dial it. |
| over 36 | offers to part from idle ones, which keeps room for newcomers throughout the fleet |
| 48 or more | takes newcomers only as contacts, unless they insist or it is short of their kind, near or far |
| 64 | takes one only in place of a silent or idle neighbour, or for a turn |

While others wait for a turn, no outsider is taken ahead of them.

A peer aims for 21 neighbours inside its site, where there are that many. Outside it, a [gateway](../swarm/site-election-in-0.3.1.md) aims for 7, or for 14 if it is short.
It insists on its first contacts unless it has a [relay](../swarm/hops-in-0.3.1.md) or a source with room, and keeps no idle members beyond 28 to leave room; any other member aims for one, and a peer with no site fills all its places.
A gateway's new member has 0.5 s before it counts as idle. A peer with no site that follows a redirect insists on its first contacts too.
After eight refusals it settles for 4 outside, and insists if it is lonely. A neighbour that ignores pings for 5 s
stops counting. A peer with under four neighbours that has never had an answer asks for peers every 0.2 s, up to 150 times. A peer that no neighbour can help dials two more at growing intervals. Dials of gossiped addresses are
limited to a burst of 160, then one every 2 s. After 24 have failed in a row, it tries those that are not known to be open ever more seldom.

## Who can dial whom

| Access | Number | A peer says so when | To connect to it |
|---|--:|---|---|
| unknown | 0 | it cannot tell | Dial. After two round trips, ask for an introduction too |
| open | 1 | two outsiders that it had not dialled have dialled it | Dial |
| filtered | 2 | three peers in a row have needed an introduction, as behind an ordinary NAT | Dial, and ask the peer that named it for an introduction, up to four times. Contacts that are not neighbours are asked for five peers at a time |
| closed | 3 | two peers saw its dials come from different ports of one address | It cannot be dialled, and is not passed on |

The end that was dialled counts as open until it says otherwise. A closed peer is told of open peers first, and of no filtered ones.

## Which peers are passed on

Only first-hand ones: the sender's neighbours, and its *guests*, the last 16,384 peers within 30 minutes that it turned away
or served as a first contact. A receiver keeps at most 64 spares of each list's kind, and never passes them on.

- *Near* holds peers with the receiver's site label. If the receiver is near the sender, by label or by round trip, it
  also holds the sender's near neighbours. For an unlabelled newcomer, a first contact adds three from the same IPv4 /24
  or IPv6 /64.
- *Far* is a random sample of the rest. It includes guests of the last 30 s, or all guests while those are many.
- Loopback addresses go only to peers on loopback, and private ones never to a peer at a public address.

## Losing and finding peers

A neighbour that falls silent, or whose connection is closed, is *missing*, until it answers or newer ones take its place. A peer remembers 128 such outsiders
and 32 members of its site. When one answers, the peer dials four of the peers that it names and eight more missing ones, so
the parts of a split fleet knit together.

| The peer | Dials silent first contacts | Dials one missing peer |
|---|---|---|
| has no contact | without pause: a copy every 0.2 s at first, then every thirtieth of the time so far, up to 2 s | every second |
| lacks something and gets nothing | at least every 10 s | at least every 4 s |
| rests | one copy, at intervals that grow from one to ten minutes | the same |
| has work, and gets what it needs | at intervals that grow to 60 s, and after ten minutes to a tenth of the time, up to ten minutes | the same |

Every third dial of a silent first contact leaves from the [spare port](link-in-0.3.1.md#which-address-and-port-a-peer-sends-from).
A peer that does not rest also visits one first contact about every ten minutes, or sooner when it starves. It looks up their names every 5 s
while that fails, or while no contact can help it.

A peer saves the addresses of its neighbours and of the missing, and dials them at its next start. It then needs no first
contact, even after an outage.

## Limits

- A peer behind a port-changing NAT can connect only to peers that anyone can dial, and to its own LAN.
- With a single first contact, such a peer learns what it is behind only when it meets a second open peer. Until then others try to dial it in vain.
- Members of a site behind a NAT find each other by LAN discovery, through a first contact that tells them each other's local addresses, or through a router that loops traffic back.
- Each lifeline costs a first contact 51 bytes each way every 28 s.
- A peer with no connection at all dials without pause, which costs far more than a rest does.
