# What an idle camp costs

## The problem

An idle camp of five used about 140 MB a day of its metered link. Every laptop pinged each of its neighbours every 20 s, and while anyone
watched the fleet, each edge of the census tree spoke once a second in both directions. The aim was 10 MB a day, watched or not, which is 116 bytes
a second. A new version must still be noticed within 10 s, and no go may become false.

## Neighbours

The first three were rejected by reasoning, in 025a61c. The last was built there.

| Option | Fault |
|---|---|
| Close them | Each update begins with 32 handshakes |
| Keep only first contacts | A thin contact must tell 5,000 of each version, and a mesh is needed anyway for when it is off |
| A tree | One death cuts off a branch for over a minute |
| **Let them lie dormant, and keep two lifelines** | A dead dormant neighbour goes unnoticed |

The census had been rebuilt since, around fresh words of a source and cards that are handed on. Teaching each of those rules about dormancy would have
added a case to each. The rule is instead that a peer wakes whenever the census has real work: its copies change, it is asked about heads, or a count calls
a neighbour in vain. A dormant connection is, to the census, a closed one. We did not wake the fleet for every count. By arithmetic that costs a camp 60 to 100 kB
each time, so a count every five minutes would have used the whole allowance twice over.

## The watched fleet

| Option | Size | Why not |
|---|---|---|
| 025a61c: on a quiet connection send only changes, with waves, musters, dismissals and requests for beats | 59 conflicting hunks | A death took two minutes to show, and the source's word could be that old |
| **The watcher declares a calm, and an unchanged branch reports every 30 s** | About 100 lines | A death takes up to 36 s to show |

A paused row is listed although its machine may have gone. Three things in a verdict lean on that, and each has its rule:

- The fresh word of a source. A branch with a source never pauses. So a page that is open *in* a camp keeps one edge at full pace, about 12 MB a day by arithmetic.
- `--live`. It ends the calm.
- A wiped laptop, whose old row would pass for a finished namesake of the new one. Any new key ends the calm, the view is unsettled for 12 s, and nobody is credited with answering meanwhile.

## Steps

Simulated: eight camps of five behind links of 560 ms and 30% loss, ten minutes, one seed. MB a day, both ways, lost packets included.

| Step | Unwatched | Watched |
|---|---|---|
| Resting as in 025a61c, in a fleet with no anchor | 7.6 to 11.3 | **12,900** |
| A displaced dormant neighbour is not dialled again; the second lifeline stays inside the site | 6.1 to 14.1 | 49 to 109 |
| Pauses | the same | 14 to 27 |
| First contacts that are anchors; no ping after an answer on a quiet connection; no detours from a first contact | 1.6 to 1.8 | 3.4 to 4.9 |

The 12,900 was a chain reaction. A full peer closes a dormant neighbour for a newcomer. That one took it for an outage, dialled back, displaced another, and on
success dialled eight more. The last step mixes three changes, one of them to the scenario, and we did not measure them apart.

Our wrong guess was that keepalives were the cost. They were 3 MB. The rest was peers that believed themselves cut off, and kept trading lifelines.

## A false no-go

The recorded check of real processes saw `--live` lose a healthy laptop in two runs of five, about 12 s after the start. Its edge of the tree had gone dormant as both ends came to rest,
and it took seconds to find another parent. A connection that a tree uses now stays awake. That raised the watched camp to 4.6 to 6.6 MB a day.

## The first to join became a hub

A test of the worst laptop's idle traffic kept flipping with unrelated changes. We took that for noise of a short sample, but
two simulated hours gave the same figures. Among equal offers a peer took the first, so whoever joined a census early got all
of its neighbours for children. With 60 watched laptops at 30% loss, the worst used 165 to 472 MB a month over 6 seeds. Now
ties fall by lot, and it uses 107 to 187 over 16.
