# Rate control (as of 0.3.1)

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

No rate is configured. Each peer finds its own uplink and downlink from throughput and queueing delay, and ignores the
loss that a link has at any rate. `--up` and `--down` only add a cap. The code is in `src/net/rate`, and its tuned values are
in `tuning.hpp`.

## Who decides what

A peer has one controller for its downlink and one for its uplink, and another two for the traffic inside its site.

| Part | Runs at | Job |
|---|---|---|
| `Meter` | receiver | Counts and times one flow's packets. Reports carry its raw figures to the sender |
| `Path` | both ends | The round trip, and the queueing delay each way. The two clocks need not agree, and may drift |
| `Gauge` | both ends | Turns the figures of all the flows on one link into a throughput and a queue |
| `OverflowDetector` | both ends | Tells the drops of a full queue or a policer from the link's own loss |
| `Controller` | both ends | Turns those into a budget, with a `Ramp` for the start and a `Ceiling` after overflow |
| `Intake` | receiver | Shares the downlink's budget evenly among the parents as grants. What one cannot use goes to the others |
| `Outlet` | sender | Paces the children, each within its grant and all within the uplink's budget |

## What is measured

- **Throughput** is how fast sequence numbers come out of the link, so the link's own loss does not change it.
- **The queue** is the least delay that any flow has lately met, above the least that its path has ever had. An uplink with three or more children whose
  own links have room, and carry at least 1 Mbit/s, goes by their median. A downlink that has room, or under jitter carries less than it lately has, overlooks up to 80 ms from senders that say that they keep a queue.
- **The link's rate** is how closely the packets of one batch follow each other when they arrive.
- **A round** is the time from a change of rate until it shows: the round trip, the queue and the filters.

## States

The controller aims at a short standing queue: about two packets, and 4 ms at a downlink or up to 16 ms at an uplink. A downlink
whose parents keep queues of their own aims at 37 ms, or it would take theirs for its own. One whose batches show that the link has room aims at 25 ms, since a
path's own delay can wander. Both ends aim higher on an unsteady link, and lower
on one that has overflowed.

| State | Budget | It leaves |
|---|---|---|
| Start | The link's rate, bounded by what has arrived so far. It grows past that rate while no queue forms, and fastest at an uplink, whose batches may show only a child's link | To Cruise, on a queue or on overflow |
| Cruise | The capacity, corrected for the queue's distance from the target. With no queue it grows, ever faster | To Drain, if the queue passes twice the target or has not been empty for 12 s (2 s where packets overtake each other) |
| Drain | The same without growth. If the queue does not fall, it is cut by 6, 12 and then 24% | To Cruise once the queue is down, or if the delay stays flat and so belongs to the path. To Compete if the link is clean and others use it |
| Compete | 37 and 44% of the link's rate by turns, which leaves the rest to TCP. A [short queue](#limits) can hide TCP, so that this state is never entered. Inside a site, the members divide that among them | To Cruise after 4 s with no queue, if the throughput lags, or if the delay takes no notice of the turns |

## Sharing a full uplink

These rules are in `serve::Admission`. They matter only while the children would take more than the uplink carries.

- **Those that lack most get most.** A child's weight is the fourth power of its *need* plus 0.1, and at least a tenth of the neediest child's.
  The need is the share of the bundle that it lacks. A peer that sends more than it receives counts as needy too, since the fleet gains by feeding it.
- **A child that is far behind gets a place** even if none is free. The one furthest ahead then gives its place up.
- **A source sends first what the fleet lacks.** While such first copies fill its uplink, it keeps only a few children, and refuses second copies to those
  that have other parents. It also passes over a child whose own uplink is too thin to pass the segments on.
- **A child asks a distant parent first for what no nearer neighbour has.** Teams behind one link thus bring in different segments, and swap them.

## Overflow

A policer, or a queue of a few packets, drops packets before any delay shows. There are two tests for that.

1. **Skew.** A full queue drops the end of a batch, and the link's own loss has no such preference. So the receiver counts how
   many more arrive of the first halves than of the second. Skew counts only if most flows show it, since otherwise their
   other ends are to blame.
2. **Shortfall.** A downlink loses more than it did at its best, or more than 38% before it has shown anything. The rate is
   cut for about a second. If that does not lessen the loss, the cut is taken back, and the loss counts as the link's own.
   So is an uplink of under 50 packets a second that loses over half, since flows that begin in its full queue cannot see that queue.

Either cuts the budget by the share that was dropped, and sets a ceiling there. The ceiling climbs away within two seconds
at first, and more slowly each time that the link overflows again.

## Batches and reports

A batch takes up to 24 ms of its flow's rate, and less on a link that has overflowed. A flow of under 15 packets a second is sent single
packets. A child sends a parent one report for 20 to 32 packets, and at least one every 2 s. It reports sooner when a grant has changed.

## Losses in runs

A parent that misses many reports in a row follows an old grant, and runs out of requests. So its packets say when it has missed two.
Where losses come in runs, the child then reports up to eight times as often, as it does to a parent that has gone silent. On such a link it
also requests up to 3 s further ahead, and both ends wait that much longer before they take the other's silence for its end.

## Under `--down`

The grants add up to the cap, less what handshakes, reports and all other messages take. A burst of those is made up for by giving data
as little as half of the cap. Under a small cap a peer also keeps fewer neighbours. If the site is exempt, only reports are counted. Parents fall short of their grants now and then, so the peer slowly makes up
as much as 0.15 s of unused cap, at no more than 1.5% over it.

## Under `--up`

All that a peer sends is counted in one place, `link::UpCap`, so that no 20 s hold over 2% more than the cap. Reports go before
data, and both wait for their turn. Handshakes, pings, gossip and the fleet's view go first, but get at most 60% of the cap, after a
short burst. While data waits, they get 40% and reports 20%, unless the peer is fetching too. What does not fit of those is dropped, and repeated like a packet that the network lost. So under a very small
cap a peer meets its neighbours more slowly.

## Limits

- In a transfer of 20 s, a policer or a queue of a dozen packets with jitter drops nearly a tenth. Most of a policer's drops come in the first seconds.
- Several sources behind one full link each see only a part of its queue, and share it by need only some of the time.
- While uplinks are the limit, a well-connected peer finishes later than it could, so that the last one finishes sooner.
- An uplink is unknown until a child has timed it, so its first 200 packets can flood a thin one.
- A crowd that starts together on one radio channel, with no cast, can keep its queue full for some seconds.
- A TCP download beside a peer gets only about a seventh of a link whose queue holds 5 ms.
- Each machine that competes with TCP claims its own share, unless the machines form a site.
- Round trips, queues included, must be under 8 s.
