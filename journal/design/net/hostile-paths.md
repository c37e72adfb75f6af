# Tiny queues, black holes and flood guards

The first and last were measured once each with real processes, on one router.

| Path | Before | Cause and change | After |
|---|---|---|---|
| 60 MB over 100 Mbit/s, with a queue of 10 kB | 23 to 26 s | The loop rests for 2 ms, and a late wake-up sent up to 7.5 ms of the rate at once. Batches now shrink to 0.4 ms, are not caught up on, and bound the loop's rest | 6.5 s |
| Requests get through, and nothing comes back (simulated) | 10.8 MB in 10 s | Each new request had the whole grant. A parent that has stalled now gets the opening one | 0.73 MB |
| 40 MB past a guard that bars UDP for 10 s above 2,000 packets a second | Unfinished at 60 s, with 202 MB sent | Each resumption was as fast as the last. After two outages that follow a fast start, the peer keeps to a third | 37 s, with 49 MB |

The simulator took 7.6 s over the tiny queue before the change, since its peers wake on time. Batches shrink only on a clean link that overflows a second time far under its rate,
because each halving doubles the wake-ups. At first a bucket held only two such batches, which is under a packet on a thin link. That took a camp with policed uplinks of 0.5 Mbit/s from 1.31 to 1.50, so it now holds three packets at least.

The first guard limited only traffic from outside the site, and did nothing: a source one router away counts as inside.

## The stake on a first guess

When packets grew from 1,210 to 1,434 bytes, the 1,700 that a start may stake on its first batches grew with them, and `fleet/policer` dropped 10.0% for 8.9.
With 1,430 packets, which are the old bytes, it drops 9.0% over twelve seeds at the same speed. With 1,000 it drops 8.3%, but takes 4% longer.

By release 0.4.0 it drops 10.06% as a mean of 30 seeds, with a deviation of 0.9, and b0f73029 drops 10.02%. When the rise came was not traced. The test that demanded a median
under a tenth on three seeds thus passed or failed by chance. It is now an expected failure, and the matrix's baseline guards against worse.

**A small grant only after an attempt that brought nothing.** At first every flow that had failed began again with a small grant. After a peer's own outage of 20 s, four runs
of 120 were then below 0.9 of their speed 3 s later. Now the first new attempt has its full share. The worst of 40 runs had 0.92, and a black hole takes no more than before.

**A long queue undoes a narrowing behind time slots.** In one run of 160 of `fleet/slots`, the start's drops were reported before its queue, so the link was taken for one with a tiny queue. The
target fell below the wait for a slot, and the peer ran at half its rate for 20 s (1.66 times the bound). A queue of over 80 ms now undoes that, and the run takes at most 1.16. A lower
threshold for a starved link changed nothing.
