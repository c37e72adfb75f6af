# Bug 43: the fifth promise failed when losses came in runs

**Found by** a model checking recorded histories.

**How it showed.** Three sources and one laptop at 4 Mbit/s, with 30% loss in runs of 8, took 1.55 to 1.59 times as long as with none.

**Cause.** Runs are counted in packets, and a source receives only reports. So a run of 8 was over a second of silence. A trace
showed single flows at zero for half a second, and others sending at an old grant into a full queue. The finder's guess, that
runs pass for overflow, was not what the trace showed.

**Fix.** Where the link's own losses clump beyond chance, a child reports up to eight times as often, and requests up to 2 s
further ahead.

**Test.** `tests/sim/bursty_loss_test.cpp`, which fails on the old code for runs of 4, 8 and 16.

Simulated medians of 8 seeds, over the time with no loss. The last column is from just before the rule about once-clean links:

| Link | Runs | Before | After |
|---|---|---|---|
| 4 Mbit/s, 50 ms | 4, 8, 16 | 1.56, 1.57, 1.58 | 1.47, 1.45, 1.48 |
| 20 Mbit/s, 100 ms | 4, 8, 16 | 1.46, 1.53, 1.60 | 1.44, 1.44, 1.45 |
| 1 Mbit/s, 200 ms | 4, 8, 16 | 1.52, 1.63, 1.60 | 1.47, **1.53**, **1.54** |

**Cost.** In runs of loss, reports grow from 0.5% to at most 4% of the data. The matrix's `short_queue` fleet, with runs of 15 and
a thin uplink, went from 1.155 to about 1.2 times its bound.

**What failed.** More reports alone, or more requests alone, left one of the links above over 1.5. A flag from the parent that it
has missed reports helped, but not with runs of 4. Judging runs from all losses took a full queue's drops for them, and made thin
fleets 37% slower. Judging from a steady share of loss did not keep a hidden queue out, so a link that was once nearly clean gets no help.

That left thin links, long round trips and very long runs. The last section has what is still open.

## Short runs on thin links

Runs of 2 are too short to be told from chance, so they got no help, and read 1.501 at 2 Mbit/s. A thin flow on a lossy link now reports
twice as often, which gives 1.457 (simulated medians of 31 seeds). `ShortRunsOfLoss.CostAtMostHalfAsMuchAgainOnAThinLink` failed before it.
The cost is up to twice the reports on such flows. Every figure of the matrix holds.

These were then tried for long runs, and none was kept. The figures are for runs of 16 and of 64, simulated:

| Change | 1 Mbit/s, 200 ms | 2 Mbit/s, 100 ms | 4 Mbit/s, 600 ms |
|---|---|---|---|
| None | 1.60, 1.79 | 1.50, 1.71 | 1.52, 1.82 |
| Full haste from the first loss on | 1.53, 1.80 | 1.49, 1.79 | 1.53, 1.88 |
| That, with up to 30 times the reports | 1.50, 1.86 | 1.49, 1.78 | 1.51, 1.82 |
| Throughput smoothed over several runs | 1.58, 1.78 | 1.51, 1.74 | 1.51, 1.82 |
| No overflow ever suspected | 1.56, 1.67 | 1.49, 1.69 | 1.53, 1.81 |
| A silent parent is given 8 s | 1.57, 1.76 | 1.50, 1.71 | 1.51, 1.78 |
| Full haste and the last three together | 1.52, 1.66 | 1.48, 1.64 | 1.50, 1.73 |

So no single mechanism is to blame. The link stands idle for 7 to 20% of the time, against the 5% that the promise leaves.

## Runs of 16 on thin and long links

**Cause.** A trace of one seed showed a chain. A run's bytes were counted at its end, and the budget is not updated during silence, so it
saw each surge and no pause. The capacity read 40% high, and the queue stayed full. Its drops took the loss over 42%, which drained the
link, and with no empty queue the runs were never recognised. A parent that had heard no report for 1 s also stopped, and its child then
rested it for up to 20 s, sending none of the reports that would have ended the run.

**Fix.** The budget reads a throughput that spreads a run over its silence. Loss over 35% in runs counts only as far as chance cannot explain it, and
overflow needs three deviations. One allowance for lost reports, of up to 2 s, serves the requests ahead, the parent's listening and the child's patience.

Simulated medians of 61 seeds that were not used in tuning. The figures before are of 21 others.

| Link | Runs of 16, before | After | Runs of 64, before | After |
|---|---|---|---|---|
| 0.5 Mbit/s, 100 ms | | **1.504** | | 1.56 |
| 1 Mbit/s, 200 ms | 1.585 | 1.474 | 1.80 | 1.63 |
| 2 Mbit/s, 100 ms | 1.506 | 1.464 | 1.79 | 1.54 |
| 4 Mbit/s, 50 ms | 1.475 | 1.454 | 1.68 | 1.51 |
| 4 Mbit/s, 600 ms | 1.535 | 1.472 | 1.79 | 1.65 |
| 20 Mbit/s, 100 ms | 1.468 | 1.456 | 1.58 | 1.51 |

Runs of 1 to 8 were at most 1.487. A last change, which leaves out links that lose over 55%, came after this table.

**Test.** `test_loss_in_runs_of_16_costs_at_most_half_as_much_time_again_on_a_thin_link`, which was an expected failure. The expected failure for runs
of 64 moved to the thin link, since the old one was within chance of the limit. A check brought that one back, with 75 seeds, on which it gives 1.514.

**Cost.** On such a link, a parent that dies is noticed up to 2 s later. Every figure of the matrix holds.

**What failed.** Reporting every 20 ms to a silent parent gained 0.01, and giving its share to the others nothing. Using the steady throughput on all
links took `fleet/heavy_loss` from 29 to 43 times the bound.

**Still open.** Runs of 64, and runs of 16 at 0.5 Mbit/s by a hair. A link that was clean earlier in the peer's run gets only part of the help.
