# Who gets a scarce uplink

Figures are the last peer's time over the bound, simulated unless said. `uplinks`, `posts` and `origin` are the link bed's scenarios. The steps were
measured on those fleets with about half their laptops, as medians of five seeds that were also tuned on. The tree differed between rows, and `posts` varies
by 0.1 between seeds, so only its large differences are sure.

## Where the time went

| Fleet | Before | Account, from one timeline each |
|---|--:|---|
| `uplinks`: all uplinks together are the limit | 1.34 | Headers 0.06, the start 0.04, drops 0.02, control 0.02, and **the tail 0.20**. Uplinks were 99% busy for 57 s. But after 36 s one peer had 9% where its class had 34%, and in the end its own downlink was the limit |
| `origin`: one thin, distant source | 1.34 | It sent **1.70 copies where 1.46 were needed**. It was half idle for the first 6 s. With 13 children each segment took 10 to 15 s, and some went to peers whose own uplink could not pass them on |
| `posts`: three sources behind one full link | 1.52 | The posts' downlinks, which set the bound, were **65 to 78% busy**. All their parents lay behind one queue, which they took for their own. Vehicles with steadier links did not, and got the share |

## What was built

| Change | Result |
|---|---|
| A full uplink is shared by weight, the fourth power of what a child lacks. First copies weigh more than second ones. A receiver leaves a busy sender more queue | Together: `uplinks` 1.31 to 1.16, `origin` 1.31 to 1.23, `posts` 1.55 to 1.38. With equal weights, the matrix's `uneven_uplinks` took 1.34 against 1.24 |
| A downlink that carries under 90% of its recent best overlooks its senders' queue | `posts` 1.39 to 1.28 |
| The same, but only if such senders bring 30% of the data. One thin parent had hidden the link's own queue | `short_queue` dropped 9.6%, not 10.8%, and `cellular` waited 84 ms, not 98 |
| A source whose first copies fill its uplink keeps few children, and does not change them for peers that those feed | By itself worse: `origin` 1.27 against 1.23. With few children, one poor child holds up more |
| It passes over a child with a thin uplink | `origin` 1.23 to 1.17 by the rate that the child promises, and 1.15 once reports carry the uplink itself |
| One flow may meet a busy sender's queue of half a round trip. Children had cut their grants to 2 kB/s at each swing | `thin_source` 1.32 to 1.22 |
| Under jitter, an uplink starts at twice the rate of its batches | `thin_source` 1.27 to 1.22 |
| An uplink goes by the median queue of the children whose own links have room | `uneven_uplinks` dropped 3.2%, not 4.8% |
| A child's patience goes by the latest report's delay, not only by the average round trip | Behind a source of 20 kbit/s it gave up the newest version on none of 40 seeds, against 3 of 30 |
| A very thin uplink that loses over half is cut | A crowd of 60 on a source of 64 kbit/s dropped 2.3% of all bytes, not 4.4%. For all uplinks, it took `heavy_loss` from 1.25 to 1.36 |

A peer that sends more than it gets counts as needy, or the boxes would finish last. A child asks a distant parent first for what no nearer neighbour has.
Neither was measured alone where it should matter, and nor was letting a needy child into a full parent.

On the whole fleets and three seeds that were not tuned on, before the last two corrections below:

| Fleet | Before, one seed | Median (worst) | Dropped |
|---|--:|--:|--:|
| `uplinks` | 1.34 | 1.16 (1.29) | 0.8% |
| `origin` | 1.34 | 1.19 (1.22) | 0.5% |
| `posts` | 1.52 | 1.32 (1.38) | 0.9% |

## What it costs

On `uplinks` the median peer takes 1.11 times the bound, where it took 0.98. The worst peer takes 3.9 times what its own path allows, against 4.4. That cannot fall
far while all end together, since the fleet's bound is 3.2 times a laptop's own.

Three rules did harm elsewhere, and were narrowed.

| Rule | Harm | Now |
|---|---|---|
| The median queue | 50 laptops on 64 kbit/s took 2.01, not 1.32. Their own batches passed for the source's queue | Children under about 1 Mbit/s are left out: 1.49. The rest was not traced |
| The bold start under jitter | `short_queue` dropped 10.9% | Only above a round trip of 0.2 s: 7.9% |
| The recent best | `cellular` waited 88 ms, not 68 | Only under jitter: 80 ms |

The matrix's `slots` went from 1.108 to 1.116, and its 90th percentile from 1.11 to 1.15. Without the rule for sources, or without fetching from siblings, about
half of that comes back.

## What failed

| Tried | Result |
|---|---|
| Every crowded relay refuses all but the leading child of each segment | `origin` 1.19 against 1.17, and more useless packets. Sparing two children: 1.17 against 1.15 |
| Giving those children a fifth of the weight instead | No gain |
| An uplink goes by its median flow, whatever the children say | `uneven_uplinks` dropped only 1.6%, but `plain` took 1.26 against 1.20. It took full downlinks' queues for its own |
| No limit at all on a flow from a busy sender | `plain` dropped twice as much, and one seed of `thin_source` took 2.2 |
| Sources ignore the queue that children claim as their own; they say for longer that they keep one; an eighth power | `posts` 1.28 to 1.34 with each, as without |
| A ceiling far under the link's best lapses five times as fast | `policer` 1.13 against 1.17, but `posts` 1.34 against 1.31, and more drops everywhere |
| Ignoring the skew of flows that their senders hold back | `policer` 1.20 against 1.18 |
| A first leap four times as large, and faster growth of uplinks | `camps` 1.15 against 1.16, which is within chance |
| Slowing news to a neighbour whose path has a queue | The child then learnt of the queue later, and gave up on 3 of 40 seeds |
| Letting a child that has rested catch up by 32 packets | At 500 kbit/s the others took the wait for a stall, and left 25 segments unfinished. It is now at most 30 ms of the uplink. Peers then decode 84% of what the cap allows in two minutes, not 66% |

Two guesses were wrong. We took `origin`'s extra copies for children choosing the same segment, but most came at the end, for segments stuck behind thin
relays. And we took the collapse of a 20 kbit/s link for a flood of reports, when eight data packets had filled it.

## Left

- **`posts`.** The posts' downlinks are still only about 80% busy. They hold 20 ms, and the queue at headquarters swings between 0 and 90 ms, so delay tells them nothing.
  When a second member tries the site's link, the gateway overflows at half its rate, and that ceiling lasted 30 s in one trace.
- **`satellite`.** The sources send from 1.5 s, and the second hop is full only at 5 s. With headers that makes 1.17 before any tail.
