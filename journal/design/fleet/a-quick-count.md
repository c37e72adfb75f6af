# Counting 5,000 machines in a quarter of a minute

## The problem

A go for 5,000 real peers took 60 s, against a goal of 20 s. The cards are 1.2 MB, which is 18 s at the 96 kB/s that a watcher granted and 30% loss.

## Where the time went

In the simulator, 400 resting peers at 1 Mbit/s, 100 ms and 30% loss took 38.5 s. Every card was in after 14 s.

| Time | Spent on |
|---|---|
| 14 s | The unluckiest edge. Each lost card or count waited a second or more, and a leaf of a first contact was granted half a card a second |
| 24 s | Moves to a shorter way, 0.36 for each peer. The old parent waited 6 s for the rest of the branch, and the new one got all of it again |

Three more causes were found on the way. A peer waited for callers that had turned it away and ignored its roll call, which took 18 s in a fleet that had just
started. A second's grant left in one burst, which a thin uplink's queue cannot hold. And the closing lull went by the longest handshake, which lost copies make seconds long.
The last two are from reading the code.

## The changes

- An edge that owes a card or a new count speaks up to ten times a second, within its grant. An empty report draws the answer that shows what was lost.
- The grant for cards goes mostly to branches that have some outstanding. A watcher grants at least twice what reaches it, so a fast link is used.
- Nobody moves merely for a shorter way until the watcher says that the count is whole. [An earlier patch](../net/finding-a-hub.patch) used a fixed 25 s, and
  failed 6 of 200 seeds.
- A peer tells a caller that it has turned away that it is counted, by an offer with the beat 0, which nobody can take.
- The lull goes by the median handshake. The count must have stayed whole for 2 s.

| One run each | Before | After |
|---|---|---|
| `census-bench`: 5,000 peers, round trips up to 1.2 s | 42 to 46 s, 2,448 kB, as recorded earlier | 16 s, 1,180 kB |
| The same at 100 ms | | 15 s |
| The 400 above, before the last two points | 38.5 s | 11 to 12 s |
| Simulated peers that have just started, without and with the answer to callers | 18.5 s for 200 | 8.5 s for 300 |
| 400 real peers at rest, before that answer and the 2 s | | 10 s |

The first three changes were not measured apart. Watching a transfer costs 0.50 to 0.52% of 10 Mbit/s, against 0.47 to 0.48% as recorded for release 0.3.1.
The go for 5,000 real peers is not measured here.

## What the speed nearly cost

The census's tests passed on their 20 seeds. On 200 more, two counts ended with 27 and 29 of 30 peers heard, while watchers competed for places. The old code did that on
none of 400. We take the cause to be a child that went on offering a way after its parent had refused the watch, so that nobody waited for its branch. Slow reports had
hidden that gap. A child now leaves such a parent, and no single instant ends a count. With both changes, about 390 seeds passed. Those two seeds are now in the test.

`AWatcherThatItsNeighboursRefuseEndsNoCount` fails on seed 112 with the old code and the new, and on 363 with the old: the ninth watcher is served. That was not traced.

## Not kept

- A dialler's round trip, taken again from its first ping, would shorten how long a refused connection lingers. But the least-connected peers of a starting crowd then had 12 to 16
  neighbours after 2 s, against 16 to 19.
- Latching each branch once it is whole was not built. A branch that moves could then hand its cards to one that is latched already.
