# The census, format 3 (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

How each peer's status reaches a watcher, over channel 5 of the encrypted connections. monitoring.md
tells how to use the result. Code: `src/fleet/census`. Varints are LEB128, fixed-size integers are little-endian, and *text*
is a varint length followed by at most 64 bytes.

## Card

A card holds what seldom changes, signed by the peer's identity key. A typical one has 200 bytes.

| Field | Encoding | Meaning |
|---|---|---|
| format | 1 byte: 3 | |
| id | 32 bytes | the peer's public key |
| run, serial | 4 bytes, varint | a random number for this start, and one that rises with each card of that run |
| passed | 4 bytes | the run whose card it last [jumped past](#the-order-of-cards), or 0 |
| starts, cloned | varint, 1 byte | its count of starts, and 1 if its key has run in two places at once |
| challenges | varint, and for each 4 bytes and a varint | up to 8 watchers, the latest first, each with the last number that it gave |
| name, site | text, text | |
| digest | 32 bytes, varint | the SHA-256 of the peer's [list of heads](#the-list-of-heads), and the list's *height*: the sum of each name's highest number |
| unlisted, unready | varint, varint | how many of those bundles the card has no room for, and how many of them are not ready |
| holdings | varint | how many follow |
| for each holding: bundle | text | |
| number | varint | |
| version id | 8 bytes | the first 8 bytes of the head's hash, reversed |
| total bytes | varint | |
| standing | 1 byte | 1 if verified, plus 2 if this version withdraws the bundle, plus 4 times the obstacle, plus 64 if it has an audience, plus 128 if a saving follows |
| saving | 1 byte | For each byte that is still missing, 2^(-saving/4) bytes must travel |
| tagged fields | as in a head | a reader skips any that it does not know |
| signature | 64 bytes | Ed25519, over `kestrel census card` and all the bytes above |

A holding is *ready* if it is verified and its obstacle is 0. The obstacles are 1, the `--on-complete` command has not ended;
2, it failed; and 3, this version overrode one that was published on that machine. A reader counts no holding with an
obstacle that it does not know, so a later feature that must prevent a go adds an obstacle.

| Tag | Value |
|---|---|
| 1 | The program's release: a byte for each of its three numbers |
| 2 | The patterns of its `--only`, each with a varint length, in rising order |
| 3 | Its [ticket](../net/trust-in-0.3.1.md#connections), if it needs one to be admitted |
| 5 | Its caps, if it has any: varints for up and down in bytes a second, or 0, and a byte 1 if its site is exempt |
| 6 | Empty. The peer is paused |
| 10 | Empty. It is a *source*: a first contact that has none of its own, one that is on its own list of them, or a peer that has published all its heads. Only a sole publisher stays one while some first contact is silent, and none answers it from another site, by labels that both have |
| 12 | A varint. Only release 0.3.0 sends it, while some copy that it calls verified is being read again after a start. It is the Unix time of its last finished check, and `verified_at` in the JSON. Such a peer is not ready |
| 15 | Empty. Its list has an audience, or a head that is not among its holdings, so a watcher fetches that list |
| 20 | The names of the bundles that it still has although its patterns leave them out, as in tag 2, or `*` if they take over 128 bytes. A withdrawal of one prevents a go |
| 21 | Likewise, the names of which it has, or may have, files that it knows to be withdrawn. It is then not ready |
| 22 | For each bundle of which it knows that the fleet ignored a publication: the name as text, or `*`, and the version id of the newest head for all that it has, or 0. That prevents a go while the peer answers, and afterwards until there is another head for all |
| 23 | Up to three other identities that have had its output folder: the first 8 bytes of each key, reversed, and 4 bytes for its count of starts then. A ready card of such a key with no higher count is passed over, unless that peer answers. `OUT/.kestrel/lock` holds the byte 1, the present identity in this form, and then these |
| 25 | For each key that signed its heads: the key's first 4 bytes, a varint length, and a bit for each head of its list, the lowest first. A key that signed all has no bits. It is left out past 128 bytes. A watcher passes over a version whose key was replaced, unless it was kept, once that bundle has been published for all since |

Tags 7 to 9 and 24 are no longer used.

A card has at most 1,000 bytes and 48 holdings. A name's first holding is its newest version, and an earlier one that is
still installed may follow. Where room is short, those earlier ones are left out first, then withdrawn bundles, and then ready ones.

## The order of cards

No date, boot or network card plays any part. Code: `stamp.hpp`.

1. Of two cards of one run, the higher serial *outdates* the other.
2. A card of another run outdates it only with a higher count of starts, and only if it names that card's latest challenge, or a later one
   of the same watcher. A card with 8 challenges that are all new to the other passes too, since they have pushed that one out.
3. Where neither outdates the other, only the copies that both have count. That also holds for all the runs that a watcher hears at one time.
4. A peer that is shown a card of its key which its own does not outdate *jumps past* it. It takes a higher count of starts and that card's
   challenges, and signs again.

A *challenge* is a watcher's name and a number, which rises with each beat and from one watch to the next. A peer signs a new card when it joins a watch, and each
card names the present challenge of every watch that the peer serves. It keeps them in [`STATE/starts`](../store/host-records-in-0.3.1.md#records-in-the-state-folder). So no card from before a
watcher heard bad news can undo it, even if a backup has set the count back.

A peer is shown such cards in *reminders*, by any neighbour that has one, and by a watcher, through the tree, once a second. If a peer is shown a card whose
*passed* is its own present run, then the two ran at the same time, and it is *cloned*. So is one that connects to its own key, or is shown a cloned card of it. That lasts
as long as the key, and only a cloned card outdates a cloned one. A peer asks for the card of a neighbour that it speaks for. With two connections to one key it asks both ends, and shows each the other's.

Two histories leave the same cards as a sound one, so no watcher can tell them:

- A laptop is restored from a backup, and meets no peer or watcher that has its later cards. It passes for its own past until it does, except with a watcher that has heard it.
- Two copies of one key never run while a peer or a watcher knows of both. They pass for one laptop that was restarted.

## The list of heads

The list has the standing heads that a peer knows, withdrawn ones too, by name and the newest first. It is the byte 1, and
then for each: the name as text, varints for the number and the total bytes, the version's whole id, its content hash,
and a byte: 1 if it is a withdrawal, or 2 if its audience follows with a varint length. So a card's signature covers every whole hash, however many bundles there are.

When a card of a peer that is heard now leaves out some bundles, or has tag 15, the watcher fetches the highest such list from a neighbour and
checks its hash. It also asks, five times, for the eight highest that silent peers name. A peer with that digest and no unready bundle holds all of the list. A peer whose list the watcher does not
have counts only for a single bundle that its card names, and if its list is higher than every known one, there is no go.

## Pulse

A pulse holds what always changes. It is not signed. It has three bytes for each holding that is not verified:

| Byte | Bits 0 to 6 | Bit 7 |
|---|---|---|
| 0 | the low 7 bits of progress, in 2,047ths | in the first unit: the other bytes follow |
| 1 | the high 4 bits of progress; then, through bit 7, the phase (`census::Phase`), or 15 while it is receiving from a cast | |
| 2 | the rate, as 4 log2(bytes a second); 0 is none | another unit follows |

Two more units follow, unless that would make over 48. They have the peer's *readings*. A *step* is 0 for unknown, 1 for less than the unit, and otherwise 2 + 8 log2(amount / unit).

| Byte | Meaning |
|---|---|
| 0 | 1 plus the percentage of data packets lost, or 0 before any have come |
| 1 | The free space for the output folder, as a step with the unit 1 MB |
| 2 | The round trip, as a step with the unit 1 ms. Bit 7 is set |
| 3, bits 0 to 2 | The bottleneck: 0 unknown, 1 its cap, 2 its link, 3 its senders, 4 its processor, 5 it awaits a turn, 6 a narrow path |
| 3, bit 3 | It is its site's gateway |
| The next 19 bits | Whoever sends two thirds of its data, or else its gateway, or 0: the first 4 bytes of that key, modulo 2^19 - 1, plus 1 |

Readings are renewed with each card, and as soon as an unknown figure is known. Otherwise they are looked at every 12 s, and renewed only if the loss has moved
by over 6 points, the round trip by over 8 steps, the free space by over 2, or another field at all.

Without a card, a pulse of one byte or of one unit replaces only the start of the pulse before it.

## Messages

Each starts with the byte `0x53`, whose low bits are the format, and then a byte for its kind. One of another format or kind is ignored. A *watch* is 4
random bytes that name one spell of watching, and a *route* is two varints, beat and cost.

| Kind | Name | Fields | Meaning |
|---|---|---|---|
| 0 | offer | watch, route, challenge | I have a way to this watcher. Each beat adds 1 to the challenge's number |
| 1 | seek | watch | I have lost mine: send an offer |
| 2 | report | watch; varints epoch, sequence, 8 x entries + 4 x pauses + 2 x urgent + established; records | child to parent |
| 3 | ack | watch, varint epoch, route; varints steady, burst, highest, missing; 1 byte calm | parent to child |
| 4 | deposit | varint length, card, 1 byte leaving | keep my card |
| 5 | receipt | varint serial | I have that card |
| 6 | handover receipt | the first 8 bytes of a card's SHA-256 | I have that card |
| 7 | list request | a list's hash, then up to 48 varints | send me these pages of it, if it is yours |
| 8 | list page | the hash; varints number, count, length; up to 1,024 bytes | |
| 9 | question | 1 byte relay; varint stamp | which heads do you know? With 1: ask your first contacts too |
| 10 | testimony | digest; 1 byte each for publisher, met blank, learning and cut off; varints stamp, source age, the number of further runs, publisher age, and a place and publisher age for each further run; up to 4 addresses of backers | see [Witnesses](#witnesses) |
| 11 | head request | a bundle's name as text | send me your newest head of it. A watcher asks about a version that has passed its machine's own publication |
| 12 | head reply | a head | |
| 13 | bearing | varints serial, heard, hops; 1 byte: 1 unconfirmed, 2 has sources; perhaps those; perhaps an address | see [Being in touch](#being-in-touch) |
| 14 | handover | varint length, card, varint seconds unheard | speak for this peer too |
| 15 | refusal | watch | I have no room for this watcher |
| 16 | reminder | watch or 0; varint length, card | outdate this card of yours. With a watch, a parent passes it on to the branch that has that key. With no card: deposit yours with me |

A child numbers the peers that it speaks for, itself included, with *slots* below 131,072. Each record starts with a
varint, 4 x (slots skipped since the last record) + type:

| Type | Then | Meaning |
|---|---|---|
| 0 | varint count, that many pulses | for consecutive slots |
| 1 | varint length, card, a byte 0 or 1, and after 1 a pulse | the slot has this card now |
| 2 | varint seconds | not heard for so long; the slot is free |
| 3 | varint length, card, varint seconds | the same, of a peer that the parent has no card for |

`entries` counts the child's whole branch, and the neighbours that its members still await, so a watcher knows when cards are still on their way. A record counts only if no report with a higher sequence has carried its slot. In an ack, bit *i* of `missing` says that
report `highest - 1 - i` has not come, for *i* below 32. `highest` 0 says that the parent has nothing of this epoch: the
child starts a new one and sends everything again. `steady` and `burst` grant bytes a second, for pulses and for cards.

## The tree

- The watcher counts beats, one a second, and they pass down in acks. A peer takes a parent only for a later beat than
  its own, or the same beat at a lower cost, so there are no loops. A hop costs 2, plus 5 between sites, plus 1 for each
  300 ms of round trip.
- A peer makes offers only once a parent has confirmed its card. It then *awaits* each neighbour that it had when it heard of the
  watch, and by the watch's 20th second. Twice a second it sends an offer and a seek, until that neighbour reports or offers. It gives up after 6 s of silence and
  two round trips, or after 20 s, and then speaks for the neighbour if it is its keeper.
- The count is *whole* when no entry is outstanding (in a large fleet, one in a thousand), and the list has not grown for 3 s and four
  round trips. It lasts at least 8 s if the watcher has no child, or if nobody speaks for some row of its saved roster. A watcher
  that was paused for 3 s starts a new watch. For up to 40 s it also waits for peers that have yet to jump past a card.
- A count that is not whole after 90 s, plus 5 ms for each row, is *overdue*, and ends without a go.
- After the watch's 40th second, a branch that was whole within the last 15 s counts as whole if it lacks at most 32 entries. Otherwise peers that
  keep restarting would hold the count open.
- Both ends of an edge speak once a second. After 6 s of silence the parent reports the branch as not heard, and the
  child seeks another parent. A peer that sees no new beat for 25 s forgets the watch.
- Once the count has been whole for 10 s with no new key, the watcher's acks say *calm*, and each parent passes that on. A child may then announce a *pause*, if its table has not
  changed for 10 s, all its own children pause, it is no source, and no neighbour has sought a parent in the last 25 s. Once that report is answered, the edge is silent for 30 s, or until something changes.
  Beats then lag, so a calm peer allows 90 s more for one, and does not change parents for a later beat.
- The calm ends with a new key, a live count, or 12 s before the watch does. For the first two the count starts again, and lasts at least 12 s. No peer counts as having answered
  during a calm or those 12 s, except by news of its own.
- One wrong number must not outrank the true ones for good. A peer ignores an offer that is ahead of its own beat by more
  than 8 plus twice the seconds since that rose. It goes back to its parent's beat if that is more than 8 behind. It
  starts a new epoch if its parent acknowledges a report that it never sent.
- A peer grants its children 5,400 bytes a second in all, heartbeats included, and 96,000 for cards, shared by the
  number of entries behind each.
- A peer serves 8 watchers at most, with at most 16 MiB of cards for each. If it has had to drop one, it announces 131,072 entries, and so does each peer above it.
  A watcher that hears this, or whose own table or roster of 32 MiB is full, ends the count at once with the reason `list_full`. The watchers that are served have the lowest watches, read as numbers, so all peers choose the same.
  One that has had no beat for 5 s gives way first. Any other gets a refusal, and a neighbour that refuses stays awaited, so that count cannot be whole. A watcher that
  already serves 8 others draws its watch above theirs.
- Peers that pass on a report do not check its signatures.

## Keepers

Whether or not anyone watches, a peer deposits each new card with three neighbours, and with a fourth if that is needed
to have one outside its site. A keeper speaks for a peer (record type 3) that said it was leaving, in a deposit or in its
[goodbye](../net/link-in-0.3.1.md), that stopped answering, or that it awaited in vain. It speaks at once for a card that has lost a copy, and for that peer's next cards until one is ready.
A peer that has lost a copy, or is not ready 5 s after a restart, adds two hand-overs to each deposit, up to and including its first ready card.
It remembers the last 8,192 cards of peers that have gone, until such a peer deposits another. Unless it is an anchor, it forgets a card after 24 hours if it has handed it on, but for
one that lacks a version which may still be the newest for all. After each change, these cards and those of its present neighbours
are written to `STATE/kept-FINGERPRINT`, in the format of a [roster](#the-saved-roster). The [lists](#the-list-of-heads) that those cards need go to
`STATE/lists-FINGERPRINT`: 8 bytes of Unix time, the line `kestrel lists 1`, and each list after a varint length. A peer with `--http` that stops adds
all the cards that it keeps to its own roster.

Each card of a peer that has gone is handed to one neighbour that is nearer to an [anchor](#being-in-touch). That checks the signature,
remembers the card likewise, and hands it on. A peer sends four cards a second, until each has a receipt, and slows to four a minute
while none comes. An anchor hands each card to every first contact, as soon as that is connected, until it has that one's receipt. Any other peer hands a card on again if it comes back.

A peer that has such a neighbour *parts* before it stops. Every 150 ms it hands its own card, and the latest 32 that have no receipt, to three
nearer neighbours. Those include the cards of its present neighbours that are not ready. After 400 ms it dials its first contacts, and hands the cards to them
too, which take them from any caller. It stops when all have receipts, when none has come for 5 s, or after 30 s. Its last deposit then goes to its keepers
and to three nearer neighbours, or to any three if none is nearer.

## Being in touch

A peer is *anchored* if a chain of at most 15 connections leads from it to an *anchor*. These are anchors:

- A peer that has had its own publication among its heads.
- A first contact of another peer, if it has no first contacts itself, or if it is on its own list of them.

It is *in touch* if such chains lead to a *source* of each of its bundles. The second kind of anchor is a source of all. A publisher is one of the bundles
that no other machine is known to have published. If it reaches all its first contacts, and is a first contact of each, so it is of all that it has published last.

A bearing gives the sender's distance in hops, or 16 for none, and the receiver's address if that is one of the sender's first
contacts. It is sent when either changes, under a new serial, and repeated as *unconfirmed* until a bearing comes back with that
serial as *heard*. So an idle fleet sends none.

Its sources are a varint count of up to 32, and for each a varint key and the distance. The key is 0 for a source of all, and 2^32 for any publisher that is neither such a source nor its neighbour. Without the first there may be others. Then its upper 32 bits are from the
publisher's id, and the lower ones count its bundles. They are left out if the nearest anchor is a source of all, or the receiver lacks [the capability](../net/link-in-0.3.1.md), which then takes it for one.
The anchor of a neighbour without that capability counts as a source of all, unless it is 8 hops or more from that neighbour, or is a third peer and some source has the key 2^32.
A peer that is not in touch gives such a neighbour a distance of at least 8, unless it is an anchor with no first contacts.

A peer testifies that it is *cut off* if it has first contacts and is not anchored. So does an anchor other than the sole publisher, if it has no source age of 4 s or less,
unless all its first contacts or one at another site have just testified to it. While it is asked, it asks them and dials those that are missing.
So does a peer with no such age whose nearer neighbours all say that they are cut off.

## Witnesses

A peer that runs with `--exit-when-complete` sends questions twice a second: to its first contacts until one has answered,
or along its way if it has none, and to all its neighbours once its copies are complete. Other peers only answer, and for 4 s after a question with *relay* they
ask their own first contacts, and their neighbours that are anchors. The peer knows the newest heads while it has a list that a *witness* gave, unless a
neighbour has lately given a higher one. A witness has a list that is not empty, is not *learning*, and is one of these:

- A *publisher*: all of its heads were signed on that machine, and none has handovers, or a number above 1 and no salt.
- A peer whose *backers* include one of the asker's first contacts. Its backers are those of its own first contacts,
  besides the asker, that have lately given the same digest as witnesses.
- A first contact. If the asker has none, any neighbour, once there is a publisher age for every head. It does not count if it is *cut off*. Nor does it if it *met blank*, knowing of no bundle when
  the connection began, while the asker knew of some, and it has no backers. It may then only be repeating the asker.

A peer is learning while it is still reading its bundles from its disk, while a first contact has a higher list, and for
the first few seconds in which a connected first contact has not answered. It is also learning in its
first 15 s while one of its first contacts is not connected, or has no address yet.

A witness's list counts only if a *source* has had it since the asker started. A source is a publisher, or a first contact that has no first contacts or is on its own list of
them. An asker is the latter only if it has published some head. A peer's first contacts are also a source for it if they have published every newest head between them, where an asker adds its own heads to theirs. An asker with no first contacts needs the word of each head's last publisher instead, and adds up what its neighbours say.
A publisher age holds for a *run* of heads, from one place in the list to the next run's. The first starts at place 0, and there are at most 96.

A question's stamp is the asker's own time, and comes back in the testimony. An age is 0 for none, or 1 plus the milliseconds
since such a peer last had just this list. A source gives 1. Others pass on the youngest source age of their first contacts, of publishers and of
neighbours that are nearer to an anchor, and for each head the youngest publisher age of any neighbour. The asker counts back from its stamp, so
no delay makes a word seem fresher, and no clocks need agree.

A dead link shows only after 80 s. So a peer that is anchored through others checks its way: for 4 s
after any question it asks up to three neighbours that are nearer to an anchor, which do the same. It is also learning until one
of them has lately answered, not learning, not cut off and with no higher list.

A first contact is the peer that answers at its address, under whichever address the two are connected. An asker that is
complete and awaits no witness gives its missing first contacts a [last call](../net/membership-in-0.3.1.md) after 2 s, or 0.5 s if it is alone, and then
every 5 s. So does one whose deferral is about to run out.

## The saved roster

A watcher keeps its list in `roster-FINGERPRINT`: 8 bytes of Unix time, the line `kestrel roster 2`, and its latest challenge, which is 0 and 0 in a keeper's file.
Each card that still counts follows, up to 16 for a key:

| Field | Encoding |
|---|---|
| card, pulse | each after a varint length |
| seconds unheard | varint. With the Unix time, it only tells the operator since when |
| the challenge's number when that key last answered, or 0 | varint |
| the challenge's number when this card first came | varint |

An entry with an empty card has a key in place of the pulse. That key and another of its name have answered in one count's first wave,
or were still heard 3 s after a watcher first listed both.

Signatures are checked again on reading. A watcher's name is odd for `kestrel fleet`, and even for a peer's page. Each takes up the name and the numbers only from a file of its own kind.

Format 1 is still read. It has no challenge, and neither of the last two fields. So are cards of formats 1 and 2, which have only a run and a serial before the name. They count as 0
starts, so any new card outdates them, and of several runs the worst counts. Format 1 also has no digest, counts or tagged fields, and ends with a byte 0 if it left
out a bundle, in which case the peer is not counted until it is heard again.
