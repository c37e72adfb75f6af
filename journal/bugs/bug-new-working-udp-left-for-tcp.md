# Peers left a working UDP path for TCP

**The problem.** Once `kestrel-sim` dialled streams, the link bed's `valley` took about 1.5 times the bound, against 1.4 without them.
We blamed the rule that takes UDP for blocked. A trace of every change of mode showed that this guess was mostly wrong.

## The causes

1. **A slow start passed for a policer.** The path to valley's west teams loses 63% with no queue, which is a policer's sign. The rate stays under 250 kB/s for a few
   seconds, and two were enough for a trial. The trial closed UDP to the first contacts, and compared TCP after 7.5 s with UDP at its slowest. So TCP won, and stayed.
   Now each way has 7.5 s before it is judged. The price is that a peer behind a real policer turns to TCP 5.5 s later.
2. **A stream that answered late was never closed.** A peer doubted UDP, dialled, heard UDP again, and closed the streams that it had. Those still being dialled
   came up afterwards, and a peer has only one connection to another. Now a peer that is on UDP closes them, and dials UDP.

## The figures

All are simulated, as the mean of the last peer's time over the bound.

| Variant | `valley`, seeds 1 to 6 | Seeds 1 to 12 | `errata`, seeds 1 to 12 |
|---|--:|--:|--:|
| Before | 1.53 | 1.51 | 2.31 |
| No fallback at all | 1.40 | 1.43 | 2.38 |
| **Both changes** | 1.44 | 1.39 | 2.15 |
| Late streams are closed, and a trial waits only while the rate rises. It still made 8 trials, against 10 | 1.53 | | |
| The same, and a peer in doubt first dials its first contacts by UDP | 1.53 | | |
| Both changes, and a peer that fetches nothing from outside doubts 10 s longer. It had 13 false alarms for 36, but gained no time | 1.45 | 1.39 | 2.19 |

The two changes were not timed apart. On the fresh seeds 101 to 112, `valley` went from 1.51 to 1.43, and its worst run from 1.85 to 1.63.
There `errata` went from 2.36 to 2.40. Its runs range from 1.5 to 3.4, so neither a cost of the fallback nor a gain was shown for it.
`blackout` went from 1.80 to 1.79 on six seeds.

## What is left

- Peers still take UDP for blocked when a handshake or a ping takes over 2 s: three times in a run of `valley`, six in `errata` and ten in `blackout`.
  A stream that then answers first can still replace a UDP connection whose ping is unanswered.
- A lossy path that stays under 250 kB/s for 7.5 s still gets a trial. At 63% loss, over nine links and six seeds, a lone peer dialled streams in 2 runs of 54, against 48 before.
- One real run of `hub` on busy cores took 1.45 times the bound, with the median at 51 s and the last at 66 s. Its stations' late starts were not traced.
