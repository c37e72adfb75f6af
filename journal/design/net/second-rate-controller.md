# A second rate controller

It is now the product's. It was first built as `5c5db1b` and set aside in `95b6215`, because it was 1.5% slower than [the first](rate-control.md) on the
headline fleet. The sections up to "What stands in the way" describe it as it was then. The later ones say what changed once it was restored.

## The problem

The first controller floods what does not queue. In the matrix it drops 47% on policers, 40% on time slots and 50% on a
shared channel, and at 70% loss it takes 28 times the bound. Its reports carry conclusions, so any change to it is a change of protocol.

## The design

It follows a prototype that had beaten three rivals on single links: steps of rate, the gradient of a utility and a Bayesian
belief. Those three were not built again here. The prototype had fixed parents that always had data, and most of the work was in
what a swarm adds.

- A meter for each flow gives raw totals and the least delayed packet. Reports carry those, so both ends run the same gauge and the same
  controller, with the states Start, Cruise, Drain and Compete.
- Overflow shows as *skew*, when the first halves of batches arrive more often than the second, or as a *shortfall* against
  the link's best survival. Either sets a ceiling that climbs away.
- The sender gathers a whole batch before it mixes it, since each packet must say which half it is in. A batch's stamp is its
  number, and a bit says that the sender has room to spare, so the data header stays at 8 bytes. A report grows by about 10.

It is not smaller: about 1,650 lines against 1,380. Its table has 40 values, and several dozen thresholds are still in the code.

## Figures

The matrix, as medians of last / bound and of the share dropped. The first controller's are the baseline's 40 seeds. The second's
are seeds 1 to 10, most of which were used in tuning, on a tree whose sites and membership had also changed since the baseline.

| Fleet | First | Second | Second's worst |
|---|---|---|--:|
| `heavy_loss` | 28.7, 0% | **1.22**, 0.2% | 1.24 |
| `policer` | 1.13, 47% | 1.13, **11%** | 1.14 |
| `slots` | 1.19, 40% | **1.14, 1.4%** | 1.27 |
| `long_bursts` | 1.25, 10% | **1.18, 0.3%** | 1.23 |
| `cellular` | 1.25, 0% | **1.15**, 0% | 1.21 |
| `one_channel` | 1.24, 50% | 1.26, 32% | 1.36 |
| `short_queue` | 1.18, 22% | 1.17, 17% | 1.41 |
| `codel` | 1.12, 6.9% | 1.12, 6.4% | 1.18 |
| `thin` | 2.71, 33% | 2.42, 22% | 2.71 |
| `plain` | 1.17, 0.5% | 1.17, 0% | 1.17 |
| `churn` | 1.45, 1.7% | 1.42, 0.5% | 1.58 |
| `geostationary` | 1.20, 0% | 1.20, 0% | 1.22 |
| `low_orbit` | 1.12, 0.2% | 1.11, 0.1% | 1.17 |
| `thin_source` | 1.50, 1.7% | 1.50, 0.8% | 1.75 |
| `uneven_uplinks` | 1.31, 3.4% | 1.35, 2.8% | 1.47 |

Promise 5 is 1.42 with both. After a spell of loss a short queue drops 0.2%, not 3.7%. Beside a site on a 20 ms queue, TCP
kept at least 57% on all ten seeds, where the first has a seed that leaves it 0.2%. The median wait is longer in three fleets: 72 ms against 38 on
`cellular`, 242 against 152 on `uneven_uplinks`, and 29 against 10 on `short_queue`. The fault suite passed 300 seeds of 300.

The link bed's scenarios, as last / bound:

| | First | Second |
|---|---|---|
| `field`, simulated (three seeds; two) | 1.119, at worst 1.120 | 1.115 and 1.118 |
| `satellite`, simulated | 1.257, at worst 1.270 | 1.231 and 1.251 |
| `camps`, simulated | 1.203, at worst 1.205 | 1.216 and 1.227 |
| `churn`, simulated | 1.495, at worst 1.556 | 1.495 and 1.506 |
| `field`, real sockets, three runs each in turn: the bed's figure | 1.116 to 1.121 | **1.159 to 1.165** |
| The median peer | 40.5 to 40.6 s | 40.7 to 40.8 s |
| The last peer, by when its file was put in place | 40.8 to 41.0 s | 41.5 to 41.9 s |
| Dropped; the worst median wait | at most 0.02%; 27 to 31 ms | 0.2 to 0.3%; 17 to 20 ms |

The bed overstates the gap. In each of nine runs of the second controller it recorded nobody between 41.1 and 42.1 s, although files were
put in place in that time. It seems to stall while it checks the first copies. The first controller ends just before that. Three earlier runs
of the second gave 1.16, 1.19 and 1.19.

## What a swarm added

Each row is one change, on three to eight seeds. The tree differed between rows, and fleets with thin uplinks vary by 0.1 from one
set of seeds to the next, so only the large differences are sure.

| What we saw | Cause | Change | Result |
|---|---|---|---|
| `plain` 1.37, with sources half idle | With 15 children, each reports twice a second. The gauge forgot a flow before its second report | Keep flows for 6 s | 1.17. Asking for four flows' queues, not one's, changed nothing there, and took `churn`'s worst from 1.87 to 1.60 |
| `short_queue` dropped 32% | The target queue was longer than the whole queue | After overflow, aim at a third of the queue seen, and leave the capacity alone for a round | 22% |
| `one_channel` dropped 54% | Handshakes fill the channel before any data, so the full queue passes for the path, and its drops for the link's own | Presume that a link loses at most 38% until cuts have shown otherwise | 22%, and 32% in the end. It costs `heavy_loss` 1.22 against 1.13 |
| `heavy_loss` then took 4.4 | The verdict on a cut was looked at again with each reading, so chance soon said that it had helped | One look, after 1.2 s | 1.24 |
| `relaying/satellite` 1.22 | Sources' queues ended their children's Start | End it only on a queue that the flows can have made | 1.20 |
| `satellite` had a seed at 1.37 | The same, followed by slow growth at a long round trip | A downlink far under its batches' rate, with no queue, grows by e each second | At worst 1.27. For uplinks too, it took `thin_source`'s wait from 58 to 152 ms |
| `policer` 1.25 | A parent's overflowing uplink set a ceiling on its child's downlink | Count skew only if the flows with the least show it too | Other changes had made it 1.14. It was 1.15 with this test at one deviation and 1.12 at two. The worst was 1.31, 1.25 and 1.14 |
| `uneven_uplinks` 1.41 | One early overflow left a ceiling for over 10 s | A first ceiling lasts a tenth as long, and each further one twice the last | 1.33 |
| A fifth of the link beside TCP, on a queue of 1 s | TCP's slow start ended Compete | Allow a whole round, queue included, for the throughput to lag | 0.39 |
| A longer path held a peer at 0.42 of its link | It looks like TCP's queue | Compete at two rates by turns, and take delay that ignores them for the path's | Over 0.9 |
| `satellite` 1.27, against 1.26 | The whole loss was in the first 8 s | Open at 80 packets a second, not 20, and with 24 packets, not 12 | 1.255, then 1.248 |

## What failed

- **A new path inherits the queue that the others see.** It did nothing for `one_channel`. The queue was often a parent's, the
  error never healed, and `thin_source` did not finish on one seed in four.
- **Discounting a queue on which the flows disagree,** as the first controller does: `thin_source` 1.62 against 1.43, and a wait of
  143 ms against 84 on `cellular`.
- **Ignoring the losses of flows that their senders hold back.** `policer` gained (1.12 against 1.17), and `uneven_uplinks` took 1.65 against 1.41.
- **Leaving out the one flow with the most skew.** It gained nothing.
- **Opening uplinks at 800 packets a second.** `satellite` was the same, and `thin_source` took 1.60 against 1.49.
- **A report for 10 packets, or for 30; a target of 15 or 20 ms.** None was better overall in the simulator.
- **Wrong guess:** that skew would find a crowd's flood. At 70 to 80% dropped on one channel it took 8 s to show. Probably the first packet of a pair then fares little better than the second.

## What stands in the way

1. **Real sockets.** The median peer is 0.2 s later, and a few peers up to 1 s. Traces of 40 MB runs showed three kinds of
   straggler: a skew alarm in the first second with no queue, repeated shortfalls, and peers whose flows fill only 70% of their budget for
   2.5 s. The commit pardons one mild alarm in Start, which was not measured alone. It also stops reserving a share for silent flows. That
   took the peers recorded after 42 s from 19 to 30 down to 8 or 9, but twice left one at 43.5 s. A 16 ms target with a quicker start changed nothing in
   those short runs. Not tried: draining less often than every 3 s, and shorter reports.
2. **Two limits of the matrix.** `sites/thin_uplinks` passes 1.35 on two seeds of ten, against one. `sites/hundred_members` sends 1.151 copies
   for a limit of 1.15, which the first controller also missed on that tree.
3. **`camps`** is 1 to 2% slower in the simulator.
4. **No mechanism has its removal in `sim/matrix/mechanisms`.** Some would probably show nothing, and should go.
5. **Nothing guards a single flow.** A bottleneck in the middle of a path, which the other flows of both ends avoid, is seen by neither. It was not tested.
6. **`thin` is not the controller's.** Control traffic fills those links for the first 16 s, and is about 30% of what laptops send after that.
7. **Not run:** the system tests, the fuzzers, the sanitizers, and a part of `sim_test`. The figures above are from just before the commit's last two rebases.

## After it was restored

The figures of each change by itself were not kept. [matrix.md](../testing/matrix.md) has what they did together, and the last faults.

| What we saw | Change |
|---|---|
| A thin, short path never left Start | Found by running the test of filling a link at three round trips again |
| A peer could not rest between packets | Pacing by credit, in batches of up to 24 ms that grow with the queue's room |
| A peer yielded for good to its busy parents' queues, and a source to those of its thin children | Each end says what queue it keeps |
| A source with 200 children in turns dropped up to 65% | A flow that begins in a standing queue cannot see it, so a crowd's queue is read by its median flow |
| On real sockets some peers ran 2% under their link | A downlink aims at a longer queue than an uplink. Median waits about doubled, to 40 to 50 ms |
| With that target, dips of TCP's queue passed for an answer to a cut, and the peer kept 4% of the link | TCP is also found by the share that it leaves |

Its mechanisms have not been removed one by one, so some may earn nothing.

## A peer that crawled after a pause

The audit left one laptop at two packets a second for four minutes, and the fault suite had seeds that took ten. A trace of one such seed showed a
constant "queue" of 12.4 s. Stamps wrap after 16.4 s, so a message that a pause had held for over 8 s passed for an early one, and became the base. The rule that takes a lasting
queue for a longer path counts in rounds, and a round includes the queue, so it needed minutes. A direction cannot have more queue than the round trip, and
that fact already corrected slow drift. It now also corrects any error over a second at once. That seed went from 159 s to 78 s, and the worst of 400 seeds of
pauses and cuts is 89 s. The audit's own case was not replayed, so the same cause there is inferred.
