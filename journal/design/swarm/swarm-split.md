# Splitting the swarm

## The problem

A review of 0.1.0 found that `swarm` was one large class in some twenty files. `swarm::State` was all public and was handed
to ten classes. A segment's state lay in seven bitmaps, a map and six flags, written from five files. The picker changed
what it picked from. To make a neighbour hear something twice, the code falsified its record of what that neighbour had
been told. Casts, priorities and a cheaper packet path would each have had to touch all of it.

An earlier entry, [design-review.md](../project/design-review.md), had argued that hiding the fields would remove no coupling. That is
true of accessors. What was missing was an owner for each piece of state.

## The design

[docs/architecture.md](../../../docs/architecture.md) says who owns what. These were the choices. They were made by reasoning,
and only the chosen form was built.

| Question | Chosen | Why not the other way |
|---|---|---|
| How does a part reach a neighbour's connection? | It shares ownership of a `wire::Neighbour`, which has only methods. `node::Swarm` asserts that every part has let go before the connection ends | Passing the id to a table for each round-trip time would have put a look-up in every formula |
| How do `fetch` and `serve` know who is near? | `site` sends an event, and each keeps its own copy. A round of requests gets a `site::Policy` and returns what the site should know | If they asked `Site`, neither could be tested without an election |
| How does a request name its piece? | It shares ownership of a `Piece` that only the `Assembler` can change | A request must still be stated for a few milliseconds after its piece has closed, and a late packet must find the spoilt attempt and not its successor |
| Where does "who has what" go? | What neighbours say is `fetch::Offers`, and what this peer says is `serve::Announcer` | The review proposed one `Availability`, but the two halves share no state |
| One state for a segment, or sets? | One enum. The sets that choosers scan are indexes that one function keeps | A chooser needs 64 segments in one word |
| One stream of random numbers, or one for each part? | One, passed in | It let the old and new code be compared draw for draw |
| Hollow payloads | The simulator puts in a `Coder` with no payload and no hash | A flag in the shipped program could switch the hash off |

`Assembler::accept` takes a packet for a blob with no request, and opens the segment if there is room. Its origin is
optional, because under a group's key nobody can be held to a packet.

## The proof

The simulator is deterministic, so unchanged behaviour means unchanged output. I compared the split (2506e88, before it was
rebased) with its base, 64775f4:

- 11 small variants of `sim/scenarios` (chain with and without recoding, flat, neighbour, orbit, radio, starved, upsets, and
  sites with labels, without them and behind NAT) on 5 seeds each, with `kestrel-sim --json` and the three figures of cost left out
- the whole histories of 300 seeds of `kestrel-faults --histories`

All 55 runs were the same, byte for byte, and so were 286 histories. I had expected two differences, since the old code
could be in two states that the new one cannot express:

1. A segment could be held and also marked as partly on the disk. The stale mark cost one random draw.
2. Falsifying what a neighbour had been told hid a bug. If the piece was closed before the repeat went out, the record said
   "not started", so nothing was sent, and the neighbour believed in that piece for good.

With just those two mended in the old code, **all 55 runs and all 300 histories were the same**. On the one seed that I tried
with each, the first alone did not explain the difference. Later steps that were meant to change nothing were compared in
the same way, on 22 runs and 40 or 60 histories: counting hollow airtime in the simulator, the sparser bitmap, and the quicker look-up.

## What it cost

| | Before | After the split |
|---|--:|--:|
| Lines | 4,102 | 5,546 |
| Assertions | 0 | 17 |
| Instructions, for a hollow fleet of 32 peers | 3.85 G | 4.58 G |
| Mispredicted branches there | 35 M | 63 M |

The last two are cachegrind's, for `flat.toml` with 29 peers and 8 MB. A profile with 61 peers had 24% more samples. I had
guessed a tenth. Each part now finds its own state for a neighbour by a binary search, and the ids come in no order. A search
without branches, and not visiting the children after each packet unless one is waiting, took a later build from 67 M
mispredictions to 41 M, and from 5.37 G instructions to 5.24 G. Most of what is left is the `Reporter`, which asks three parts
about each neighbour every 2 ms. A queue of due reports would remove that. Hollow fleets exaggerate all this, since they have
no ciphers or payloads. I did not measure a real peer.

## Memory for each neighbour

Each neighbour had six bitmaps for each version, of 1 MB each at 8 million segments. Peers fetch from the front of a bundle,
and few segments are started or claimed at once, so nearly all of each set is one long run.

`Bitmap` now keeps blocks of 16,384 bits, and a block that is all in or all out has no words. At 8 million segments an empty
set takes 15.6 kB, one in mid-transfer 17.7 kB, and one with a hole in every block 1.02 MB. For 32 neighbours that makes about
3 MB instead of 190 MB, or 67 MB if every one of them has holes everywhere, as after an update with scattered changes. Lists of runs
were not built: choosers read a word at a time, and a ragged set would take many times the memory of a bitmap.
