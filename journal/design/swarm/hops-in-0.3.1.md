# Hops (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

Where links lie inside links, each should carry one copy. So a peer fetches from the nearest holder on its way to the source, and
that holder recodes segments that it has not finished. These rules apply to each version, and to each side of a [site's](site-election-in-0.3.1.md) link by
itself. Sites describes what users see.

## The way note

A peer tells its *way* to each neighbour that wants news, in [note](swarm-messages-in-0.3.1.md) 7. The note's subject is the slot. Three varints follow, and a fourth if bit 2 is set.
Each is 0 for unknown or unlimited, and otherwise one more than the amount, rounded up.

| Field | Unit | Meaning |
|---|---|---|
| delay | 250 µs | Its least round trip to a source |
| loss | 1/64 | Minus the natural logarithm of the share of a source's packets that would reach it |
| rate | 512 bytes a second | How fast it could get the version, by its path, cap, disk and processor. Zero if it passes nothing on to this neighbour |
| relay's delay | 250 µs | The delay of its own nearest relay, unless that is a source |

A *source* is a peer that holds the version and has fetched none of it since it started. It says `01 01 00`, in its greeting too. A peer that has
finished keeps its delay and loss. A note is sent again when the delay moves by over 1.25 ms, the loss by 0.06 or the rate by 15%. A neighbour that has
stopped the news is still told when either delay falls.

A peer takes its delay from a source or from a member of its site. Once it has one, it lowers it to the sum by way of any neighbour,
since a queue may have lengthened what it measured.

## Who is where

The paths between this peer, a neighbour and the source meet at one point, and the three round trips show where that is.

| The neighbour is | If | Then |
|---|---|---|
| a *relay* | It is at least 5 ms nearer than the source, and as much nearer to the source. Its own branch is under half of either part of the way. A source counts as a relay too | It is a parent |
| *beyond* | It branches off before a relay | Its requests end. It is asked only for pages |
| *beside* | It is further than a relay that has room, and branches off there. Or it branches off later, and this peer has kept up with the relay for 20 s. Or it lies behind a relay of its own, off this peer's way | It gets no new requests |
| a *sibling* | It branches off after the last relay, and is none of the above | The two share a link, so they swap |

A relay has room if it promises 1.5 times what this peer takes of it and does not fall far short of its grant, or if it holds no *backlog*: two segments and 1.5 s of data that this
peer has not begun. Outsiders that are beyond or beside send no news, except for the next holder on the way.

Within 25 ms, links may be too short to show. There the same tests are also made with loss in place of delay, once 24 data packets have come over
each path. A difference must exceed 0.06 and 2.5 standard deviations.

A gateway keeps up to eight siblings as further parents, if they are nearer than its relay. Any peer keeps siblings for two minutes after its
downlink has seemed full for 0.7 s at under 80% of the rate that its packets' spacing shows.

## Going past a relay

A neighbour stops counting as a relay for as long as any of these holds.

- It has been silent for 1.5 s and two round trips. A quiet relay is pinged after 250 ms.
- Nothing has come from its side for 2 s and three round trips to the source.
- A holder beyond it could bring 1.25 times as much. A path's rate is that of its packets' spacing, less its loss. The relay is held to
  its own stated rate, and to 16 times what does arrive. If it has a backlog and does not fill its grant, it is held to what arrives.

To measure the path past a relay, a peer *scouts*: it makes one request of the next holder, for 32 packets at a time, and ends it when that
many have come. It does so after 2 s and three round trips to the source, or at once if the relay has a backlog or gets under a third of what it could pass on. It does so again after 20 s, 40 s and so on. Unless it has a backlog, it
skips its turn more often the more peers it knows behind the same relay.

## Limits

- A box that restarts with a whole copy counts as a source. Peers behind it then choose between it and the real sources only by round trip and room.
- Round trips that were all measured through a full queue can put a neighbour in the wrong place, until the queue drains.
- Links that neither lose packets nor add 5 ms to the round trip cannot be seen.
