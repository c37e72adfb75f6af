# Casts (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

This format shares the [link's](../net/link-in-0.3.1.md) version. Casts says what they are for and how they are chosen.
Integers are little-endian. Rates and stamps are as in the [swarm's messages](swarm-messages-in-0.3.1.md).

## Groups

| Scope | Group | Port | Hop limit |
|---|---|--:|--:|
| LAN, IPv4 | `239.255.A.B` | 7399 | 1 |
| LAN, IPv6 | `ff14::` and 8 bytes | 7399 | 1 |
| Routed | What `--multicast` gives | 7399, unless that gives one | 32 |

`A` (modulo 254), `B` and the 8 bytes are the start of HMAC-SHA-256 of `kestrel cast 1 group` under the fleet's secret. A
LAN cast uses the family, and the interface, by which its caster reaches its members. A holder has one for each network.

## Keys

Each cast has a random key and a random 16-bit id, whose lowest bit is 1 if it is routed. The key belongs to one caster, one
run and one version, and is never stored. It travels only inside connections, to peers that have the same [trust records](../net/trust-in-0.3.1.md#casts-and-broadcasts), as messages on channel 7:

| First byte | Message | Fields |
|---|---|---|
| `0x70` | Wish | scope (1), version's id (32), the strength of a cast that the wisher hears already (2), its `--down` (2) |
| `0x71` | Query | id (2) |
| `0x72` | Invitation | id (2), key (32), version's id (32), caster's identity (32), cipher (1): 0 for ChaCha20-Poly1305, 1 for AES-256-GCM |
| `0x73` | Outlook | scope (1), version's id (32), obstacle (1), the cast's highest rate (2) |

An outlook is the reply to a wish. Its obstacle is 0 if the holder is sending to the group, 1 if nobody heard it, 2 if only one peer did,
3 if a cast would be slower, and 4 if none is needed. A peer with `--down` joins the LAN's group only once an outlook's rate is under its cap.

A peer that hears a cast whose key it lacks keeps the datagrams for 8 s, and sends queries to its neighbours. It believes
an invitation, and passes it on, only once its key has opened a datagram.

## Datagrams

| First byte | Kind | To | Then, in the clear |
|---|---|---|---|
| `0x38` | Data | The group | id (2), counter (4) |
| `0x39` | Tick | The group | The same |
| `0x3b` | Report | The caster's own port | The same, and the sender's random number (8) |
| `0x3c` | Call | The group | As in a report |
| `0x3a` | Train | The group, or one member's own port | As in a report |
| `0x3d` | Answer | The caller's own port | As in a report |

The message and a 16-byte tag follow. The cast's own key uses the invitation's cipher, and every other key ChaCha20-Poly1305. The part in the clear is the associated data. The nonce is the
first byte times 2^32 plus the counter. A cast ends before 2^28 data packets.

The caster seals under the cast's key. A member seals under HMAC-SHA-256 of `kestrel cast 1 member` and its number, under
that key. So every member could forge any of them, and nothing in a cast is held against anyone.

### Calls, trains and answers

These come before anyone has the cast's key. Each run of a peer draws a number, and seals them as a member would, with one counter for
all three. HMAC-SHA-256 of `kestrel cast 1 calls` under the fleet's secret stands in for the cast's key. So whoever later learns that
secret can read which version was called for, but none of its data. A call whose counter is not its sender's highest is dropped.

A holder that gets a wish asks the group who lacks the version. If two or more answer and most are behind, it has them pause their
unicast, and sends trains of up to 16 full datagrams, one train at a time. Then it casts, or says why not. It goes on calling while it casts.

| Call | Bytes | |
|---|--:|---|
| Flags | 1 | Bits 0 to 2: 0 asking, 1 timing, 2 casting, 3 over, 4 the sender only shows that it is on this LAN. Bit 3: it holds the whole version |
| Outlook | 36 | Left out at stage 4 |
| Port | 2 | For answers |
| Limit | 2 | A peer answers only if the top 16 bits of its number are no higher. The caller keeps the lowest 16, which also tell the size of the crowd |
| Serial | 1 | Within a probe, or among a peer's greetings |
| Members | varint | At stage 4: the size of the crowd, as far as the sender knows |
| Strength | 2 | The useful rate that its probe promised, or a quarter of that if it was still fetching. A holder that is over twice as strong takes the cast over |
| Word | The rest | Only at stage 4, from a candidate for gateway |

A peer that lacks a version *greets* its LAN with a call of stage 4, as it first dials. About 16 of a crowd greet five more times, and
the gaps in their serials show who loses packets. A peer that hears six others leaves outsiders to the gateway. If it hears 24,
or its round trips show a queue, it also makes do with two neighbours. Both last 8 s, or until a holder declines to cast. After a cast,
members go back to their usual neighbours one by one.

In such a site the candidates send their word about four times a second, and nobody gossips lists. A word has the site's label (with a varint
length), flags (1; bit 0: it is a gateway that casts, 1: it has proved that it is wired), and three varints: the packets between the middling
member's runs of loss, and the gateway's present and least round trip to the outside in ms. Each is zero if unknown. A [site's list](swarm-messages-in-0.3.1.md)
with only the sender follows.

A train's packet has a byte that is 1 if it goes to one member, the train's number (1), its place in the train (1), and padding.

| Answer | Bytes | |
|---|--:|---|
| Flags | 1 | Bit 0: unicast keeps up. 1: it has next to nothing. 2: it has paused |
| Caller | 8 | Its number |
| Unicast | 4 | The useful rate, and for how many ms that has been tested |
| Missed | 1 | The serial of the latest call that it did not hear |
| Three rates | 6 | The strength of a cast that it hears already, and the useful rates of the latest trains to the group and to itself |
| Survival | 1 | The share of the group's train that arrived, in 255ths |

### Data

| Field | Bytes | |
|---|--:|---|
| Flags | 1 | Bits 0 and 1: 1 a segment, 2 a segment's list of chunks, 3 an index page. Bits 2 and 3: which half of its batch it is in. Bit 4: it is recoded from a segment that the caster has not finished |
| Stamp | 2 | |
| Group | 1 | |
| Segment | 3 | Zero for an index page |
| Page | 8 | Only for an index page: the start of its hash |
| Coefficients | One for each symbol of the group | Only if it is recoded |
| Payload | One symbol | |

The coefficients' seed is the counter plus the first 8 bytes of HMAC-SHA-256 of `kestrel cast 1 coefficients`
under the key. A packed segment is cast only packed. Inside a LAN, a caster may also send data to members' own ports. Those
packets have a counter of their own, which starts at 2^31.

Nobody can check a recoded packet before its segment is whole. So a peer that has met wrong data neither casts nor takes any for 30 s.
It leaves the cast only if a segment fails without one.

### Ticks

A tick is the caster's whole state. One follows each change at once, and then they slow down to one in 160 ms. Shares are in thousandths.

| Field | Bytes | |
|---|--:|---|
| Flags | 1 | Bits 0 and 1: 1 running, 2 ended. Bit 2: it has sent all that it can. 3: it holds the whole version. 4: it takes no reports |
| End | 4 | The counter of the next data packet to the group |
| Port | 2 | For reports, at the address that the tick came from |
| Rate | 2 | That each member is sent |
| Four times | varints | In ms: between a member's turns to report, the longest random wait before a report ahead of its turn, the rest after any report, and the round trip to the middling member. Beyond a LAN, a member asks neighbours within half of that for repairs first |
| Asks below | 1 | Members whose standing is lower are to tell the needs that wait. A member's standing is the number of bits in its lack divided by 1,024 |
| Prompt share | varint | A need waits if it is more than this share of its segment, plus 8 packets |
| Width | varint | How many blobs take turns |

### Reports

A report means something without the earlier ones, so any may be lost. Needs that do not fit are left out, so while the caster is idle they take turns to be first.

| Field | Bytes | |
|---|--:|---|
| Flags | 1 | Bit 0: it is leaving. 1: this is its turn. 2: a stretch follows |
| End | varint | One more than the highest counter that it knows to have been sent to the group |
| Echo | 2 | The caster's clock, as the member reckons it |
| Hearing | varints | The packets that it judges by, the share of them that it lost, and the length of its runs of loss, less one, in eighths |
| Lack | varint | Roughly how many packets it still needs |
| Stretch | | Between the least delayed packets of two recent moments: the first counter (2) and the packets (2). Then varints, in stamps: the time by the caster's clock and by its own, the queue, the period of the access point's beacons or zero, the time since the last beacon, and the mean queue that data to its own port meets. Then the rate within a batch (2). Then varints: packets settled, packets received, runs lost and the squared skew. Then the skew (2) |
| Runs | | Up to 64 runs of segments of which it has nothing: their number, then a gap and a length for each (varints) |
| Needs | The rest | |

A need starts with a byte that is 1 for a segment, 2 for an index page and 3 for a list of chunks, plus 4 if it waits. Then come the segment
(varint), the page's hash (32, or 12 for a list) and length (varint), and the number of groups (varint), which is zero if all
of the blob is needed. A bit for each group says whether a count (varint) follows for it.

### Announcements

A broadcast's listeners have no connection, so its caster repeats the key and the head in datagrams whose first byte is `0x3e`. The part in the clear is as in a report,
with a random salt for the member's number. The key that seals one derives from the fleet's secret and that salt. After a revocation, a key that [only members get](../net/trust-in-0.3.1.md#casts-and-broadcasts) takes the secret's place. The message is an
invitation, with a varint length before it, and then the signed head. If the holder has no version of a bundle to send, it announces that bundle's heads with an invitation whose key, version and caster are zeros.

A broadcast goes round all segments from a random one, and sends a small share of each in a round, its groups in turn. The index's pages are
repeated between them, from the top down.
