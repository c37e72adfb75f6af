# Carrying 5,000 statuses over a thin link

## The problem

The view must be at most 15 s old and cost under 0.5% of 10 Mbit/s, which is 6,250 bytes a second. At 30% loss that
leaves 13 bytes a peer every 15 s, and an Ed25519 signature alone has 64. Yet nobody may be shown as verified on
another's word.

Figures are from `census-bench` (simulated: the real census and endpoints, 5,000 peers in 50 sites, about 32 neighbours,
30% loss each way, 20 ms inside a site and up to 1.2 s between), seed 1. Cost is what is sent towards the watcher, lost
packets and all headers included. Age is taken over every live row each second for 120 s of a nine-minute transfer.

## Three designs

| Design | Watcher | Median peer | Age: median, 99% | Rows over 15 s |
|---|---|---|---|---|
| gossip signed statuses to everyone (arithmetic only) | 5.3% at best | the same, watched or not | | |
| a tree towards the watcher, every status signed (`--sign-progress`, at c6214ca) | 8.3% | 1,170 B/s | 10.2 s, 25.4 s | 22% |
| the same tree, with signed cards and unsigned pulses (at c6214ca) | 0.46% | 83 B/s | 4.6 s, 13.0 s | 0.2% |

Gossip was not built: 5,000 statuses of 140 bytes every 15 s at 30% loss are 67 kB/s at every peer, before any
duplicate. Summing by site inside the tree would be cheapest, but gives no rows and rests on relays' word.

So only what a decision rests on is signed: identity, versions and "verified". The price is that a hostile member can
falsify progress and liveness for the peers behind it.

## Getting within both limits

The first three rows were never committed as they stood.

| Step | Watcher | Age: median, 99%, worst | Rows over 15 s |
|---|---|---|---|
| three-byte pulses; a child worries when it hears no ack | 0.65% | 5.9, 15.0, 25 s | 1.0% |
| it worries when no *report* is confirmed | 0.48% | 5.9, 16.3, 102 s | 1.6% |
| one-byte pulses; headers no longer come out of the grant | 0.50% | 4.0, 11.7, 19 s | 0.07% |
| a grant of 5,400 B/s, not 5,800 (c6214ca) | 0.46% | 4.6, 13.0, 20 s | 0.2% |
| reports that pass each other are not taken for lost (6c338c9) | 0.50% | 4.1, 12.0, 21 s | 0.13% |
| urgent reports are answered twice | 0.45% | 4.1, 11.3, 18 s | 0.05% |

- The overspending came from live edges taken for dead, each of which sends a whole branch's cards again. It showed as
  0.54% in a finished fleet that had nothing to say, and as a test in which live peers went unheard for 10 s.
- The 102 s went away when headers stopped counting against the grant. Most likely a leaf next to the watcher spent all
  of its small share on them.
- The first view took 1,300 kB for 700 kB of cards. The guess was that peers kept switching to better parents. Forbidding
  that for branches above four peers changed nothing, to the kilobyte, and was dropped. Part of it was reordering within
  a burst of reports, read as loss; fixing that gave 1,024 kB.

## What the limits do not cover

- **Waves of cards.** When all 5,000 finish within 20 s, their signatures alone are 320 kB, which is 73 s of the budget at
  30% loss. Age and cost cannot both hold then, and age was chosen: 2.5% of the link over those 45 s. A card could commit
  to a 16-byte secret that is revealed on completion, which would make that wave several times smaller. It was not built.
- **Churn.** With 50 deaths a minute the cost was 0.88%, and 0.68% after the last two steps and after keepers stopped
  repeating what a dead peer's parent had said. Orphaned branches send cards that the watcher already has. Naming such
  cards by hash on the last hop should remove most of that.
- **The worst row.** With random loss no bound holds for every row. With 1.2 s on every hop, 0.9% of rows are over 15 s.

## Peers that fall silent unwatched

Every neighbour could remember a peer, but then each card goes to 32 peers and 32 copies reach the watcher. Three keepers
cost 140 bytes each, and a few repeats, for each change of card. Two gaps were found by reading the link's timers: a
connection takes 80 s to time out, and a peer that stops on purpose looks like one that has only changed neighbours.
Either would have given "go" with a laptop missing. Hence the roll call when a watch begins, and the leaving deposit.

## Knowing when the list is whole

The first rule was that the list had not grown for a few round trips, or that 40 s had passed. In the full simulator,
with 120 peers behind each 4 Mbit/s site link, the uplinks dropped over 80% of packets, and the list grew by only ten rows
a second while the watcher's children already spoke for nearly everyone. That rule would have called a part the whole.
Reports now carry the size of the branch. Counting only the child's own table was not enough: a test with large packets
blocked settled at 54 of 60 peers, so the count includes what is still on its way from below.
