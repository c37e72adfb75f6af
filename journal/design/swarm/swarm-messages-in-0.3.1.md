# Swarm messages, version 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

Two messages move a bundle. **Data** goes from a parent to a child, on channel 1 of the [link](../net/link-in-0.3.1.md). **Reports** go
both ways, on channel 2. The link's version is theirs too. Either may be lost or overtaken, and no packet is ever sent
again: a report states what its sender still needs, and the next one replaces it.

Integers are little-endian, a varint is LEB128, and "sized" is a varint length and then the bytes. Bit 0 is the lowest.
Unused bits are sent as 0 and ignored. A malformed message is dropped and counted.

| Term | |
|---|---|
| Blob | A segment, an index page or a list of chunks. Each is coded and checked alone |
| Slot | A peer's own number for one of its versions. It is never reused while the peer runs |
| Stamp | The sender's clock in units of 250 µs, modulo 2^16. The two ends' clocks need not agree |
| Rate | Two bytes: 2048 x log2(1 + bytes a second), for whole IP packets before loss |

## Data

| Field | Bytes | |
|---|--:|---|
| Kind | 1 | `0x10`. Bit 0: recoded. Bit 1: the sender is not using all of its grant. Bits 2 and 3: it is in the first half of its batch (1), the second (2) or neither (0) |
| Request | 2 | The id of the child's request that this answers |
| Group | 1 | Bits 0 to 5. Bit 6: the sender has missed two reports in a row. Bit 7: it keeps a queue at its uplink |
| Sequence | 2 | Counts this direction's data packets, from 0 and modulo 2^16 |
| Stamp | 2 | The same for all packets of a batch |
| Coefficients | one for each member of the group | Only if recoded |
| Strip | 1 | Only if it is a sparse mix, which is never recoded. The length of the message tells |
| Payload | one symbol | |

If it is not recoded, its coefficients come from the seed `mix(salt + request * 2^16 + sequence)`, where `salt`
is the connection's. Recoded packets are taken only for a request that began as *follow* or *probe*.

A request names one blob of one slot, and the child closes the connection before its ids could repeat. So a packet cannot
join another blob or version. Late packets for the last 64 ended requests still count.

## Report

| Field | Bytes | |
|---|--:|---|
| Kind | 1 | `0x20`. Bit 0: it has lately had little processor time to spare |
| Flags | 1 | Bit 0: echo follows. 1: it takes no more children. 2: it wants mark notes. 3: notes follow. 4: feedback follows. 5: later requests did not fit, and stand unchanged. 6: what was requested of it waits for its disk, which it repeats every 100 ms. The child then waits for up to two minutes. 7: some of its parents are still fetching too, and nothing that it requests here has failed its hash |
| Serial | 2 | A report that is not 1 to 32,767 ahead of the last one is ignored |
| Stamp | 2 | |
| Echo | 2 | The other end's stamp that a message arriving just now would carry. It gives the round trip. What was sent well before it has arrived or is lost |
| Child rate | 1 | 8 x log2(1 + bytes a second) that one more child would get |
| Uplink | 1 | The same measure of all that it can send to that side of its site's link |
| Need | 1 | In 255ths: the share that it lacks of a version, or the share by which it sends more than it receives, whichever is more. A parent [shares a full uplink](../net/rate-control-in-0.3.1.md#sharing-a-full-uplink) by it |
| Notes received | 1 | Modulo 256 |
| Notes | 1, sized | The number of the first, modulo 256, then the notes |
| Feedback | | Present if there are requests |
| Requests | the rest | Up to 128, by rising id |

### Feedback

[Rate control](../net/rate-control-in-0.3.1.md) explains these. The totals run from the connection's start, modulo 2^16, so a lost report
loses nothing.

| Field | Form | |
|---|---|---|
| Flags | 1 byte | Bits 0 to 4: n, for batches of 2^(0.27 n) - 1 ms of the grant. Bit 5: the anchor is a small packet. Bit 6: the child competes with other traffic. Bit 7: the last two fields follow |
| Grant | rate | The parent keeps under it |
| Queue | 1 byte | Bits 0 to 6: 128 x the square root of the seconds of queue that the child keeps at its own link. Bit 7: that link has room |
| Loss | 1 byte | The share to allow for in 256ths, up to 240 |
| Run | varint | The mean length of a run of losses in quarters, up to 1,023 |
| Patience | 1 byte | For how long a packet may be overtaken, in units of 500 µs |
| Settled | 2 bytes | All data packets before this one have arrived or are taken for lost |
| Received, gaps | 2 bytes each | Totals of packets that arrived, and of runs that did not |
| Skew, skew squared | 2 bytes each | Totals over batches: arrivals of the first half less those of the second, and the square of that |
| Anchor | 2 bytes, two stamps | The least delayed packet since the last report: its sequence, its stamp, and its arrival by the child's clock |
| Link | rate | How fast the packets of a batch follow each other, as a median of 15 batches, or 0 |

### Request

A request is repeated in every report, and ends by being left out. A parent takes each id once, and only above all earlier
ones. It stops sending when two reports are overdue by 1 s and a round trip, or up to 3 s more where losses come in runs, and gives up the requests when they are overdue by 5 s.

| Field | Form | |
|---|---|---|
| Flags | 1 byte | Bits 0 and 1: mode. 2: eager. 3 to 6: segment, page, need and ranks follow. 7: it wants a packed segment's plain bytes, which are another blob. It must have a segment or a page |
| Id | varint | The gap after the previous request's id, or the id of the first |
| Slot | varint | The parent's |
| Segment | varint | With a page: the segment whose list of chunks that is |
| Page | 32 bytes, varint | Hash and length. Of a list of chunks, the first 12 bytes of its hash |
| Need | counts | Packets that each group still needs. Absent: the whole blob |
| Ranks | counts | Packets held of each group, and recoded ones that added nothing. Absent: all 0 |

Counts are a varint number of groups, up to 64, and then a varint up to 1,023 for each.

| Mode | | The parent sends |
|--:|---|---|
| 0 | whole | `need`, from a blob that it has checked |
| 1 | follow | Recoded packets, as far as its rank in each group leads `ranks`. Once it has the blob, as for whole. A page is never recoded: the request waits for it |
| 2 | probe | `need` recoded packets, useful or not. This finds what ranks cannot show, when no complete holder is left |

The parent allows for loss and for what is on its way. It aims just under the need, and tops up after later reports. For
an eager request it aims above the need, to save that round trip.

## Notes

Notes arrive once each and in order. Every report carries the oldest unconfirmed ones, up to 120 in 600 bytes, or a longer one alone. A peer
closes the connection if more than 4,096 wait. The handshake's greeting holds head, stage and way notes too, unnumbered,
for the newest version of each name.

A note starts with a byte that has its kind in bits 4 to 7 and a detail in bits 0 and 1. A varint subject follows.

| Kind | Subject | Detail | Then | |
|---|---|---|---|---|
| 0, head | slot | | the signed head, sized | Replaces an earlier slot of the same version. A peer may have [several versions](../bundle/choosing-versions-in-0.3.1.md) of a name open, and names the newest first. A patch has a slot like a version. A peer names a bundle's latest patch to every neighbour that wants news, and an earlier one only if it leads on from a version that the neighbour has named |
| 1, stage | slot | 0: has the head. 1: has the index. 2: has fetched its lists of chunks too | | |
| 2, mark | slot | 0: held. 1: started. 2: claimed. 3: given | varint first segment, then a varint count if bit 3 is set | Bit 2 is the new value. Setting *held* clears *started* and *claimed* |
| 3, close | slot | | | The sender no longer offers that version |
| 4, refuse | request id | 0: busy. 1: lacks it. 2: it can send only the segment's plain bytes | | Ends the request |
| 5, ping | 0 | | | It only has to be confirmed, which tells a parent that withholds from one that is cut off |
| 6, pass | 0 | | a signed head, sized | It stands, but is not the sender's own newest. These come before all other news |
| 7, way | slot | | [three or four varints](hops-in-0.3.1.md#the-way-note) | How far the sender is from a source |
| 8, relay | 0 | | | The sender is a relay, and wants need notes |
| 9, need | the relay's slot | | varints: a reach up to 16, the first segment, and a count | With the reach 0, those segments are not needed any more. A peer gives 16 for what it lacks and may fetch from that side of its site. A relay gives one less than the highest that its other neighbours have given, for what it does not hold |

- *Started:* it has or expects packets of the segment, and recodes them. Setting it again says that there are more.
- *Claimed:* it is fetching the segment from outside its [site](site-election-in-0.3.1.md). Only members of the site are told.
- *Given:* it is a source, which holds the version without having fetched it, and a child has requested the segment. It is
  cleared if that child leaves before it has been sent the segment.
- A peer whose segment fails its hash clears *started* at once for all who have been its children. One that sent wrong
  recoded packets and then sets *held* without that retraction is at fault.

## Search

A peer that has had nothing of a version for 2 s, and has reason to think that few machines take it, asks up to
8 contacts for a holder. It asks again after 1 s, and then after 1.5 times as long each time, up to a minute. Code: `src/app/node/search.cpp`.

| Field | Bytes | |
|---|---|---|
| kind | 1 | `c0`: a question, about a peer that lacks the version. `c1`: a lead, about a peer that has it |
| hops | 1 | How often a question may still be passed on: 1 at the first try, and one more at each, up to 4 |
| version | 32 | Its identity |
| peer, address, port | 32, 16, 2 | The address is zero if the peer is the sender, or if the receiver could not use it |

A holder dials the peer of a question, and answers with a lead. That returns by the same way, and the peer dials too. Any other
peer passes the question on, first to neighbours that have the version's index. For 4 s it then passes on no question about that
version unless it has more hops. It also gives a member of its own site leads to two others there that have the version open.

## Repeats

A `publish` or `withdraw` that makes no new version is a *repeat*. Peers pass it to all their neighbours on channel 6, and whoever signs
the next version names it in the head. That proves which came later. Code: `src/app/node/repeat_relay.cpp`.

| First byte | Then | Meaning |
|---|---|---|
| `0x60` | A varint, and repeats to the end | The varint is the sender's count of the repeats so far. The message is sent again, ever more slowly, until its receipt comes |
| `0x61` | That varint | The receipt |

A repeat is a varint length and the bundle's name, a varint for the version's number, the first 4 bytes of its identity, and varints for a
series, a serial and a salt. Its own identity is the SHA-256 of those bytes. A series is one machine's repeats of one version, and only
its highest serial is kept. Its low 32 bits are the handover that it replaces in the next head, and the rest are random. A peer keeps up to 8 series of a name and 4,096 in all, until it knows a version with a higher number.
From then on it confirms such a repeat, but neither keeps it nor passes it on. The others outlast a restart in `publications/NAME.heard`.
A peer whose own publication has lost to a version with the same files makes a repeat of the winner with the serial 0. A head names that one by the low 32 bits of
its series, which are those of the publication.
A repeat that is lost, as at a peer of an earlier release, can only prevent a go.

## Protests

A machine *protests* when a head that stood there loses to one with other files, whose publisher never knew of it. Code: `src/bundle/rivalry.cpp`.
The winner does not name the loser, and since it names only so many ancestors, one of these must hold too:

- It names all its ancestors, or one of the loser's, or a handover that the loser had passed.
- The loser has changed hands, and the winner has not.
- The loser is a withdrawal, and the winner lacks its floor.

There is no protest if the winner's publisher passed the loser's number with `--number`, unless the loser or a version before it skipped numbers too, the loser has another key or a handover that the winner lacks, or the winner is a rollback.
A machine also protests for a neighbour's head whose number the winner calls unused. Even an answered protest keeps `rollback` from undoing the winner.

A protest travels as a repeat of the newest head with the serial 0. The low 32 bits of its series are the start of the SHA-256 of the first 4 bytes of the loser's identity, and the
others are the start of that head's. Its salt is 1. A publisher who has heard it, and repeats that head, sends it again with the salt 2. The loser's signer
sends it with the salt 3 once its own record is gone. The protest ends with either, with a head that names it or the loser, or with one that was signed after a further key was replaced.

When a head for all gives way to another, a machine keeps the marks that only the earlier one had in `publications/NAME.ancestors`. That has the line
`kestrel ancestors 1 N`, where N counts the replaced keys, and then the last 16,384 marks. It counts only while the newest head for all has the same N.
A machine that hears a protest for one of those, has that head, and does not object to it itself, sends it again with the salt 6, which ends it. A publisher whose last publication is too old for the newest head to name
asks likewise, with the salt 5 and bit 32 of the series flipped, and takes the salt 6 for a head that names it. No head names a repeat with either salt.
