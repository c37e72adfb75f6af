# Proving it on real machines

## Problem

No test bed holds 5,000 copies of 12 GB. The plan was to run each axis for real: 5,000 peers on 250 machines with 128 MB,
and 12 GB to 40 machines. [performance.md](../../../docs/performance.md) has the figures that stand.

The first round got only 35 machines, and ran 640 peers, and 12 GB to 32. It showed one fault that the simulator did not.
The second round, with that fixed, reached the full sizes. Every figure here is from one run, with three sources.

## At full size

Each machine has 4 cores. Peers with 128 MB each sit behind 10 Mbit/s, 30% loss and 100 ms, and all start in the same second
against three contacts. The bound is 146.3 s.

| Peers | Machines for them | Commit | Median | 99th | Last | Busy inside: median, most |
|---|---|---|---|---|---|---|
| 80, with 64 MB (the rehearsal) | 4 | d80a5af | 1.13x | | 1.15x | 48%, 70% |
| 3,600 | 180 | d80a5af | 1.17x | 1.20x | 1.22x | 71%, 85% |
| 5,000 | 231 | 59837b1 | 1.18x | 1.23x | 1.25x | 71%, 90% |
| 5,000 | 253 | 59837b1 | 1.17x | 1.20x | 1.24x | 68%, 89% |

The tail now goes with the machine, not the peer. The same machine was last in both runs of 5,000, and was the busiest in
both. Across machines, the last peer's time and the load correlate at 0.7. From outside, the median machine was 96 to 98%
busy, so these figures include a shortage of processor time that 5,000 separate laptops would not have.

12 GB in 10,000 files, one of 4.4 GB, went to 180 machines at f2435d4, with the network's own 200 Mbit/s, 30% loss and 100 ms.
The median took 1.076x the bound, the second slowest 1.10x and the last 1.13x. The last ran at a steady 189 Mbit/s and saw
33% loss, not 30%. It had been the slowest machine of the 3,600 too, so we take it that its tunnel dropped the rest, but did not
confirm that. Peers peaked at 108 to 151 MB of memory, against 57 to 117 MB in the first round. Part of that was
[a fragmenting buffer](../store/final-check.md#the-read-backs-buffer), fixed since; how much is not known.

Machines came slowly. Four requests to start a cluster found none free, and the 256 were gathered in three additions over
35 minutes. Of 869 core-hours in all, 133 were fees for failed starts and about 150 went on the first large addition,
during which nothing ran. After that we started a run before each request. The runs on 180 and 231 machines exist because those were
what we held at the time.

## Where to impair the link

| Option | Used for | Why |
|---|---|---|
| In each process (`--link-*`) | many peers to a machine | the network cannot impair traffic inside a machine, so neighbours there would get a clean shortcut |
| In the network | one peer to a machine | it is not our own model, so it can disagree with us |

They do differ. The network loses packets before its rate cap, so a lost packet costs no airtime and the bound is
size / cap. Our model charges for it. Nobody had tuned for the first kind, and the rate control needed no change: senders
settled at 282 Mbit/s and the median receiver at 199 of 200. The last of 32 peers took 1.075x the bound. A pair with 1 GB
had taken 1.147x, with two dips of a few seconds. That made the target of 1.15x look doubtful, wrongly.

The machines' network is a tunnel on their own cores. With 20 peers at 10 Mbit/s, four cores looked 76% busy from inside
and 99% from outside, so 20 was the most that a machine could honestly carry.

## Stragglers that the simulator did not show

| 640 peers, 128 MB | Median | 99th | Last | Busy, inside |
|---|---|---|---|---|
| af5ce1a | 1.16x | 1.24x | 1.40x | 76% |
| 3be08ff, with a trace of the rate control on stderr | 1.15x | 1.17x | 1.18x | 71% |

In the first run, lateness went with the loss that a peer reported. The true loss was 30% for all.

| Mean reported loss | Peers | Median time | Last |
|---|---|---|---|
| 30 to 31% | 617 | 170 s | 175 s |
| 29% | 17 | 173 s | 181 s |
| 28% | 4 | 189 s | 189 s |
| 27% | 2 | 199 s | 204 s |

The slowest five sat on four machines, and reached full rate once the others had finished. A link's own loss is measured only
while the queue reads empty. Our guess was that busy parents and a busy host make such readings rare and biased. In the
traced run the slowest peers did put it at 27 to 29% and the fastest at 30%, but it cost them only 4%.

No change between the two commits was aimed at this. Processor time fell by 8%, which may have helped, or the
second run was lucky. In the fault run below, the last peer (1.29x) was again one that no fault had touched.
The simulator showed no stragglers among 120 such peers, with 3 ms of jitter or with 3% of a core each.
The cause was a biased sample, which showed once the simulator could stall a host's network:
see [rate-control.md](../net/rate-control.md#stragglers-on-busy-machines).

## A starved fleet wasted nine packets in ten

1,000 processes at 2 Mbit/s got only 10 cores of a busy machine, and the run was stopped at 21%. For a while the fleet sat
at 1.3%, and 87 to 94% of the median peer's packets were useless. The first guess was that late reports let relays send more
than their rank. The simulator showed the same waste with no lateness at all, once the sources' uplinks were the limit
(100 peers at 2 Mbit/s, three sources at 0.2, e937062):

| | Useless, 15 to 60 s | Held at 60 s |
|---|---|---|
| As it was | 63 to 81% | 3.9% |
| With probing turned off in `Picker::unfinished` | under 1% | 6.4% |

A segment that had been quiet for 2 s was taken for stuck, and every neighbour was asked to try it. Turning probing off is
no fix, since a fleet with no complete holder depends on it. The fix (f4168b2, [recoding.md](../core/recoding.md)) probes only
when nothing else comes: under 1% useless, and 7.1% held. With it, at 1.5 Mbit/s and on about 16 cores, 1,000 processes
finished in 1.53x the bound with 0.8% useless packets.

## Faults at the peak

At 57fd457, a minute into the 640-peer run, we killed the publisher for good, cut the power of 4 machines for 10 s, and cut
5 machines off from the rest for 30 s. Every copy was exact, and none of the 80 restarted peers had less on disk than it
had reported. The 100 peers that were cut off lost almost nothing (median 169.6 s, against 169.3 s for the untouched):
they held different segments, and went on trading at nearly full rate. So this run does not show a stall and a resumption.

The second round made the cut long enough. 5,000 peers on 231 machines carried 47 `--site` labels. At 40 s we killed the
publisher for good, cut one site off for 58 s, and began to cut the power of 24 machines, which came back together 12 to
30 s later.

| Peers | Median | Last |
|---|---|---|
| 4,370 untouched | 172.7 s | 186.4 s |
| 520 that lost power | 197.3 s | 206.0 s |
| 110 of the site that was cut off | 210.4 s | 213.6 s (1.46x the bound) |

All 5,000 copies were exact, no restarted peer had less on disk than it had reported, and each was receiving again within
1.3 s. The site's slowest peer went on trading inside it for 20 s, stood still for 37 s, and was back at full rate within
about 7 s of the link's return. The untouched peers' median was the same as with no faults.

The labels nearly spoilt this run. Simulating it first showed that one inflated round trip could found a false site, at 1.55
to 1.70x the bound. That was [fixed](../swarm/sites.md) before any machine was paid for.

## What the checker missed at first

- It compared a restarted peer's first report with its last one. That report comes a second after the start, so new data
  could hide a small loss. `launch` now records `kestrel status` before each restart.
- It read a peer's peak memory at `complete`, which for a source is before it has served anything: 15 MB, against 52 MB at
  the end. `check` now reads it again.

## 120 GB

Sparse files would compress to nothing, so the bundle was ten hard-linked copies of a random 12 GB tree. That keeps the
number of files and segments true, which is what memory depends on: 93 MB for a receiving peer, against about 60 MB. But
equal content can share index pages, so it says little about the index's size. Only the first 2.5 GB were transferred.

The second try used unrepeated data. Sparse files with a few random bytes would not do, since a chunk is about one disk
block. So `bench/growth` preloads a library that makes up file content on reading, and checks and drops it on writing. At
12 GB it gave 16,186 segments and 3,309,462 chunks, against 16,159 and 3,307,891 for random bytes on a real disk.

| One source and one receiver, the whole transfer | 12 GB, 10,000 files | 120 GB, 100,000 files |
|---|---|---|
| Index; segments | 0.889 MB; 16,186 | 8.90 MB; 161,875 |
| Publishing: CPU, peak memory | 53 s, 147 MB | 547 s, 415 MB |
| Peak memory: source, receiver | 59 MB, 51 MB | 109 MB, 146 MB |
| Receiving again after a kill at 10% and at 90% | by its first report, at 1.0 s | the same |

Nothing grows faster than the bundle. The receiver's peak came in its first process, which fetches the index: later ones
took 117 MB at most. Most of the publisher's memory was its memo of chunks, held twice, which stops growing at 60 GB. These runs
(ef05dd8) say nothing about a disk's speed. The first script read peaks from `wait4`, which can report the parent's memory
from before `exec`, so peers' peaks now come from `/proc`.
