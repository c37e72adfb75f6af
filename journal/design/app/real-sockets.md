# From the simulator to real sockets

The rate control and the swarm were tuned in the simulator. The first runs of the real program on the link bed gave 1.33
times the bound on `field`, where the simulator gave 1.12. One had a fifth of its link time idle, and in another a few
peers spent 6 s on their last 1%. We suspected timers, packet trains, segmented sends, the final check and the endgame.

The figures below are from otherwise idle virtual machines with 32 cores of an AMD EPYC. Each is one run unless it says
otherwise. Processor times differ by a tenth or more between such machines, so compare them only within a table.

## Most of the gap was the measuring machine

Those first runs shared their cores with compilers. Alone, the program follows the simulator (seed 1; the two sides were
built a few commits apart):

| Scenario | Real: median s | last/bound | Simulated: median s | last/bound |
|---|--:|--:|--:|--:|
| `field`, 21 peers, 32 MB | 10.72 | 1.18 | 10.68 | 1.19 |
| `satellite`, 32 MB | 25.08 | 1.46 | 25.14 | 1.46 |
| `field`, 61 peers, 64 MB | 20.89 | 1.21 | 20.67 | 1.14 |

On `field`, the mean peer's estimate of its 40 Mbit/s link was 37 to 42 after half a second, so trains and kernel time stamps
work. Queues dropped under 0.5%, and the last 1% took about 1% of the time. None of the suspects needed a change.

We then made the same mistake on an idle machine, by running five beds side by side to save time: 230 processes. The
cores were 80 to 85% busy, peers on `satellite` got two thirds of their rate, and nothing large finished in 75 s, with the
old commit or the new. The bed called no run invalid, since its switch runs at real-time priority and kept up. So a status
of `ok` is not enough: read `cores_busy_percent`, and run `field` alone.

## Wake-ups cost more than packets

A peer used 47 ms of processor time for each MB at 40 Mbit/s, and 22 at 143 Mbit/s. At the lower rate, a turn each
millisecond moves three packets each way. [host-loop.md](host-loop.md) had kept that rest because the pacer's buckets held
3 and 4 ms. We deepened them by 2 ms and tried again:

| Variant | `field`, 64 MB, seed 2: ms/MB | median s | last/bound | Relay at 100 Mbit/s: ms/MB | Pair, 1 GB: s |
|---|--:|--:|--:|--:|---|
| 1 ms rests | 46.9 | 21.47 | 1.29 | 21.7 | 3.8, 4.0, 4.1 |
| **2 ms rests, deeper buckets** | 36.6 | 20.86 | 1.19 | 19.4 | not run |
| And 2 ms bursts | 36.1 | 21.06 | 1.20 | 19.1 | 10.4, 4.7 |

The first row was also the first run on a fresh machine, so its times prove little. The processor time is the finding. Longer
bursts bought nothing. The pair suffered in the only variant with long rests that we tried on it, so 1830731 rests for 2 ms, but for
1 ms in the 100 ms after any turn that moved 64 datagrams. In the simulator, five scenarios of two seeds each were no worse
with the deeper buckets, 10 ms queues included.

The relay's cost is the same on idle cores as on busy ones, so its miss of the 8 ms target cannot be put down to load.

## What is left: stragglers

With 61 peers the median matches the simulator, and the last peer is 0.8 to 2 s behind it. We saw three kinds:

- **A late start.** Peers' own clocks began up to 0.4 s after the bed's with their folders in memory, and up to 1.6 s on
  a disk. A new peer syncs several folders and its identity before it listens, and here 61 do so on one file system. We
  left those syncs alone, since crash safety rests on them.
- **Completions at one instant**, 0.5 to 0.9 s after the rest. We saw this only on a disk, and take it for the last syncs
  waiting on one shared journal commit. We did not trace it.
- **One slow peer**, which took 3 s to reach its rate, or ran at 93% of it throughout. The cause is not known.

The first two do not grow with the bundle: at 512 MB the last peer took 1.09 times the bound.

## Against the first working commit

On `field` at 128 MB, alternately, seeds 1 to 3. The account is of the median run, in percent of the bound.

| Commit | last/bound | ms/MB | Headers | Control | Useless | Idle | Start | End |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 2817604 | 1.20, 1.22, 1.29 | 53 | 5.4 | 1.6 | 0.5 | -0.5 | 14.6 | -0.1 |
| f7f4d2c | 1.11, 1.12, 1.11 | 36 | 5.4 | 1.1 | 0.7 | 0.5 | 3.4 | 0.2 |

The first commit already filled its links once it was going. Nearly all the gain is in the start, and the largest part left is
headers. In these three runs the last peer was within 0.4 s of the median, but stragglers still cost 2 s at 35% loss and 4.6 s in one
run at 512 MB (1.11 times the bound), so they are not gone.

We repeated the comparison before the release, again alternately, with seeds 1 to 3 for `bench/main-job` and 4 to 6 for
`field`. One version of the script ran both programs.

| Commit | `bench/main-job`: last peer, s | ms/MB | `field`: last/bound | Median peer, s | ms/MB | Start, % of the bound |
|---|---|---|---|---|---|---|
| 2817604 | 23.1, 21.9, 22.8 | 59, 47, 52 | 1.22, 1.26, 1.19 | 41.1, 42.5, 42.2 | 61, 55, 61 | 14, 18, 12 |
| 59837b1 | 20.8, 20.8, 20.8 | 33, 31, 36 | 1.12, 1.12, 1.12 | 40.5, 40.5, 40.5 | 36, 37, 37 | 3, 3, 3 |

The last peer takes 9% less time in both jobs, and a peer needs about 60% of the processor time. The median peer gains only 1% in
`bench/main-job` and 4% on `field`. Memory got worse: the peak on `field` rose from 37 or 38 MB to between 39 and 42. 5d5636c
then took about 5 MB off `churn`, `satellite` and `camps`.

The released code, 12cc072, gave 20.9, 20.7 and 20.7 s in `bench/main-job` on seeds 11 to 13, against 23.7, 22.1 and 22.2 s for
2817604, and peaked at 32 MB against 33 to 36.

At 5d5636c, `camps` with no loss gave 1.60, 2.43 and 1.52 while `churn` ran beside it, with the cores under half busy but the
virtual machine waiting for its host. Alone it gave 1.34, 1.28 and 1.29, and 30a56db gave 1.30, 1.34 and 1.28. We did not
find out whether the waits or the shared disk caused that, or whether the older commit suffers as much.

## The pair is uneven

One pair on loopback moved only 1.05 to 1.26 Gbit/s at f7f4d2c, and we suspected the longer rests. Run alternately, 1830731 gave
1.23, 1.92, 2.15 and 1.81, and its parent 1.22, 1.15, 1.86 and 2.04. So the slow runs come with either rest. Their processor
time is little higher, so something waits, and we have not found what. That also weakens our reason for the 1 ms rests on fast
links, which was two runs. The 2 Gbit/s target is met only in the best runs.
