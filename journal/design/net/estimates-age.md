# No estimate outlives its evidence

## The problem

Testers found four ways in which a peer crawled after its link had changed. To see the whole kind, `tests/sim/changing_links.hpp` draws a link of 0.5 to 50 Mbit/s, 3 to 300 ms, 0 to 50% loss and any
kind of queue. It changes that up to four times, or cuts or pauses the laptop. It then compares the rate from 25 to 35 s later with that of a fresh peer on the last link.
**43 of 200 links got under three quarters, and the worst got nothing.** All figures here are simulated.

## The design

Each thing that a peer learns is put to an experiment again.

- **The least delay.** `Plateau` replaces two rules, one in Drain and one in Compete. Delay that stands still while the rate halves is the path's. If it stands still on a link with room, the rate is halved on purpose.
- **The round trip** is timed while data flows, and includes lasting delay on the way back.
- **A ceiling** lapses within 20 s, where it took up to 54.
- **A flood guard's hold** grows only when its end brings the next outage.

Each row adds to the one before, on the first 300 to 600 seeds. Any change deals the dice afresh, so differences of a few seeds mean nothing.

| Change | Links under 0.75 |
|---|--:|
| None | 21.5% |
| `Plateau`, timing the round trip, and ignoring the silence of idleness | 5.3% |
| The halving test, shorter ceilings, and holds that need proof | 1.5% |
| What waited through a pause times nothing; a thin child's drops are not the uplink's | 1.0 to 1.5% |
| A flood is a flood however it is spread | 1.0%, on 300 fresh seeds |

Fresh peers are as fast as before.

## What failed

| Try | Result |
|---|---|
| One still window as proof | A crowd on one channel took its full queue for the path 26 times in one run, and dropped 29% for 22. A thin fleet's worst wait went from 0.5 to 1 s. Two windows of at least 0.8 s cured both |
| Testing any smooth delay | TCP's queue is smooth too, and the peer's share beside it fell to 0.21. It creeps, though, and a path does not |
| Remembering halvings after the queue had answered | A link that had merely slowed had its standing queue adopted |
| Going back to Start after three idle rounds; restarting an uplink when a faster child comes | No gain |
| Faster growth past an old ceiling | No gain, and worse floods of policers |
| Keeping the capacity under the ceiling | Policers fared a little better, and `heavy_loss` had a seed at 1.5 |
| Counting delay on the way back from 80 ms on | Queues passed for it, and `cellular` waited 92 ms for 84. It counts from 160 ms |
| Less damping in Drain | `cellular` waited 72 ms for 92, and took 2% longer. Taken later, as below |
| Counting all the time between a sender's readings | No gain |

## What the design had broken

Several checks then passed or failed with the dice.

| Change | Before | After |
|---|---|---|
| Drain aims at its target in 1.2 rounds, not 1.6 | `cellular` waited 92 ms | 68 ms. Its time over the bound is 1.134, for a baseline of 1.126 |
| In Compete, delay must be still to pass for the path's, unless there is jitter | Deep cuts had let TCP's 1 s queue pass. With the new damping, 2 of 80 seeds kept a share of 0.15 | The worst of the 80 keeps 0.36 |
| In jitter, bursts are halved, and growth past the batches' rate is wary | `short_queue` dropped 9.0%, the median of 100 seeds | 7.8%, and 8.0% with the next change |
| In jitter, the capacity stays under the ceiling, and grows slowly after an overflow | 9 of 24 seeds of a thin policed link took over 200 s, for a bound of 40 | None of 36. The worst took 105 s |

No part of the last change was enough by itself. Slow links after random changes are as common as before: 4 of 400 seeds, of which one is among the test's 60.
`short_queue` still drops over 10% on some seeds.

Two tries failed. Forgetting the halvings on entering Compete cured the share beside TCP, but left `longer_path` at 0.81. Keeping a thin child's queue out of the uplink's reading cured one slow link for some dice, and gave no gain over 400.

## What is left

The links that still fall short have a policer, lose half, or have become ten times faster than all of the sender's other children.
In that last case the sender's budget and the child's grant each wait for the other to be used.

## Speed on long round trips is not rate control's

`satellite` takes 8.7 s more than its bound of 36.6 s. In one run, about 4 s passed before links were full, headers cost about 1.6 s, dips 0.8 s, and the tail 2 s.
To find rate control's part, every controller was told the true rate at its first reading, and kept to it.

| Last over bound, mean of four seeds | As it is | Told the rate |
|---|--:|--:|
| `satellite` | 1.238 | 1.237 |
| `field` | 1.122 | 1.113 |

So a perfect controller would gain under 1%. The start is six round trips of meeting, asking and passing first copies on.
A downlink does leave Start early on its senders' queues, but curing that gave 1.25, as did less growth beside a queue and less damping.

With 30% loss, ten seeds of `satellite` took 45.6 s on average and 46.2 s at worst, against a mean of 33.0 s with none. That is 1.40 times at worst.
Four seeds of `field` took 41.2 s at worst, against 28.7 s, or 1.44 times.
