# Figures up to release 0.3.1

This was a page of the manual of release 0.3.1, and is kept whole for its reasons and numbers. It is not kept up to date.

Every figure here is **measured** on real processes and sockets, **simulated** with the real peer code and no payloads,
or **extrapolated**, and says which. A figure in bold misses its target. benchmarks.md explains the
tools. The **bound** is the time that the network's tightest cut needs at (1 - loss) of its rate, with nothing allowed
for headers (5%) or delay. Ratios are the last peer's time over the bound.

The tables that name 0.3.0 are of that release. The fixes since were measured (the entry `cost-of-the-fixes.md`) only on `field`, `radio` and `mesh`. The table of faults and the rows that say so are of commit fad74dd, or just before it. **The other figures are of release 0.1.0,**
and the changes in the changelog may have moved them, above all those for slow disks, updates, sites and the fleet's
view. One marked † is older than that release. `sim/matrix/baseline.txt` has the matrix's simulated figures.

| Hardware | What it is |
|---|---|
| Idle | A 32-core AMD EPYC (Zen 3, no GFNI) virtual machine that ran nothing else |
| Busy | A 32-core AMD EPYC one with GFNI, with other work keeping 60 to 100% of its cores busy. Its times are upper limits |
| Machines | Virtual machines with 4 AMD EPYC cores, 16 GB and ext4, whose network is a tunnel on the same cores |

## Release 0.3.0

Measured on the link bed: `bench/bed --bed DIR --seeds 941-943 CASE`. Each ratio is the median of three seeds that were not tuned on, then the worst.
The first four rows are of commit 7a8dd42 and the rest of 02fb88c, unless they say otherwise. Up to four beds shared the idle machine, with 4 to 16 cores each.

| Case | Target | Ratio | Most dropped | Most copies into a site |
|---|---|---|---|---|
| `mesh`: five lossy hops and a spur | 1.18 | **1.19 (1.20)** | 0% | 1.14 |
| `regions`: teams inside regions | 1.25 | **1.39 (1.39)** | 2% | **2.47**, in the region with no box |
| `weak`: a fifth of a core at 300 Mbit/s, at 13 ms of processor time for each MB | 1.30 | **1.78 (1.82)**; 1.56 in one run alone, with 500 MB | 0% | |
| `hangar`: such laptops on one channel, at 9 ms, alone | 1.30 | **1.48 (1.81)** | 1% | |
| `uplinks`. Its worst peer takes 3.8 (5.9) times what its own path allows | 1.20 | **1.22 (1.24)** | 1% | |
| `posts` | 1.20 | **1.36 (1.38)** | 1% | 1.25 |
| `origin` | 1.14 | **1.16 (1.22)** | 1% | |
| `field`, at 21 ms, alone, at 146fa31 | 1.10 | **1.16 (1.16)**; 1.37 (1.52) beside three other beds | 0% | |
| `radio`: 40 laptops on one channel, alone, at 146fa31 | 1.14 | 1.11 (1.12); 1.26 (1.42) beside three other beds | 0% | |
| `teams` | 1.22 | 1.17 (1.19) | 0% | 1.06 |
| `camps` | 1.18 | **1.26 (1.27)** | 0% | 1.17 |
| `satellite` | 1.18 | **1.25 (1.25)** | 2% | |
| `starlink` | 1.10 | 1.10 (**1.14**) | 2% | 1.07 |
| `rough` | 1.14 | **1.15 (1.20)** | **9%** | |

libtorrent over BBR takes 4.8 on `mesh` and 8.6 on `regions`. That is one run each on the busy machine, after a search of nine or ten
settings with 16 MB: `piece_kb=16 strict_end_game_mode=0`, and `redial_s` of 20 and 40.

The next table is older: of commit 175b983, on seeds 921 to 923.
Rows marked \* give the worst peer over what its own path allows. Rows marked ‡ are of commit 2b133b3, on seeds 901 to 903 and 8 cores. The others had 15 cores or more.

| Case | Target | Ratio | Most dropped |
|---|---|---|---|
| NORM on `radio`, told the rate, with `block=64 parity=96 margin=3`, on 8 cores | | 1.57 (1.61) | 2% |
| `radio laptop.count=200 hangar.medium_mbit=15 bundle.mb=50` ‡ | 1.20 | **1.36 (1.38)** | **8%** |
| `wifi` \* | 1.22 | 1.21 (1.22) | 3% |
| `dozing` \* | 1.40 | 1.38 (**1.72**) | 1% |
| `beam` | 1.45 | **1.51 (1.51)** | 1% |
| `beam camp.one_way=true` | 1.31 | **1.34 (1.51)** | 0% |
| `lte` \* ‡ | 1.28 | **1.32 (1.33)** | 0% |
| `thin` ‡ | 1.35 | 1.32 (**1.37**) | 2% |
| `update` ‡ | 1.5 | 1.44 (1.47) | 0% |

These are simulated, shortly before the release:

| Case | Target | Result | Command |
|---|---|---|---|
| 1,000 on one channel, one seed | 1.30 | 1.29 | `kestrel-sim sim/scenarios/casts/crowd.toml` |
| 100 uneven crowds | 1.20, and 1.6 at worst | **1.30; 2.71 at worst** | `bench/uneven --crowds rank 3001-3100 --set deadline_s=330` |
| 100 fleets with up to six levels of links | 1.25, and 1.7 at worst | **1.26; twelve or more over 1.7, and two unfinished at about 4** | `bench/uneven --nested rank 1001-1100` |
| Time lost behind a box that dies, 40 seeds | 5 s | 1.6 s; 2.7 at worst | `kestrel-matrix hops/ --all` |
| Three relays that store nothing in a line, one seed | | 1.14 | `kestrel-sim sim/scenarios/relays.toml` |
| Promise 5 for 40 on a channel; with losses in runs of 64 | 1.5 | 1.45; 1.48 | `kestrel-sim radio.toml` |
| Overlapping groups on a channel; disjoint ones | | 1.12; 1.31 | `--set geometry.overlap=disjoint` |
| An urgent file beside a large bundle, over its time alone | 1.25 | medians of 0.90 to 1.13; **up to 2.18** in small teams | `urgent-time` |
| An idle camp of five at 30% loss; while watched | 10 MB a day | 1.6 to 2.0; 4.6 to 6.6 | `sim_test --gtest_filter='AnIdleCamp*'` |

Each hop in this simulated row has 20 Mbit/s, 30% loss and a round trip of 600 ms: `bench/hops 11-15 --set bundle.mb=64`.
With recoding a hop adds 1.2 s, and without it 4.3 s.

![The last peer's time against the number of hops, with and without recoding and overlap](../../../docs/images/hops.svg)

Weak laptops, measured on loopback on the busy machine, one run each. The methods are in the journal (the entry `slow-disks.md`).

| Case | Target | Result |
|---|---|---|
| Readings of the bundle for a one-line update with a hook | 1 | 1.0 |
| A million files: memory; time over a plain copy and read | 256 MB; 1.25 | 206 MB; 0.85 |
| A disk of 150 operations and 80 MiB a second, over a fast one: one file; mixed files | 1.25 | 1.05 to 1.09; **1.30 to 1.35** |
| A relay's memory while 1.4 GB passes through, four runs | 256 MB | 194 to 220 MB |

Updates, measured on loopback on the busy machine, one run each. `bench/patches/gather` fetches the pairs, and `bench/patches/run --tools` compares them.

| What a laptop receives | Target | Result |
|---|---|---|
| Seven real pairs, against no patches, geometric mean | a ninth | a thirteenth |
| 13 more that were not tuned on, over the best of bsdiff, xdelta3 and zstd | 1.25 | 1.21 |
| A week's edits to PMTiles, built from a real map | a tenth of those tools' 27.7 MB | 0.70 MB |
| Going back a version of 20 MB; 20 MB that another bundle holds | 210 kB | 1.2 kB; 8.5 kB |
| 3 MB under ten names | | 3.16 MB |

## The main job in release 0.1.0

Measured on the link bed, idle: `bench/bed --bed DIR --seeds 1-3 CASE`. Each ratio is the median of three runs, then the
worst. No rate is configured.

| Case | Target | Ratio | Last peer | Useless | Control | Last 1% of bytes: share of time, median and 99% |
|---|---|---|---|---|---|---|
| `field` (64 hosts, 40 Mbit/s, 30% loss, 128 MB) | 1.25 | 1.12 | | | | |
| `field loss=0` | 1.25 | 1.12 (1.12) | 28.8 s | 0.1% | 1.1% | 1.1%, 1.4% |
| `field loss=20` | 1.25 | 1.12, one run | 35.9 s | 0.7% | 1.1% | 1.1%, 1.8% |
| `field loss=35` | 1.25 | 1.11, two runs | 43.9 s | 0.7% | 1.1% | 1.1%, 1.2% |
| `field bundle.mb=512` | 1.15, then 1.10 | 1.09 (1.09) | 159.6 s | 0.3% | 0.9% | 1.0%, 1.1% |
| `satellite` | 1.40 | 1.26 (1.27) | 45.9 s | 1.5% | 1.3% | 1.3%, 3.0% |
| `satellite loss=0` | 1.40 | 1.31 and 1.32 | 33.6 s | 0.2% | 1.4% | 1.2%, 2.2% |
| `camps` | 1.40 | 1.23 (1.23) | 44.3 s | 0.7% | 1.3% | 1.0%, 2.4% |
| `camps loss=0` | 1.40 | 1.33 (1.35) | 34.1 s | 1.4% | 1.3% | 0.9%, 1.4% |
| `churn` | 1.70 | 1.49 (1.54) | 54.6 s | 0.7% | 1.5% | 1.1%, 1.2% |

Nine runs in which the bed itself fell behind are left out. The worst of the other runs since 26c118e were 1.16 on `field`,
1.19 with no loss, 1.28 on `satellite`, 1.34 on `camps`, **1.46** there with no loss, and 1.62 on `churn`.

The median peer at 30% loss takes 1.42 times as long as with none on `field`, 1.37 on `satellite` and 1.34 on `camps`
(limit 1.5). The time above the bound, in percent of it:

| | Headers | Control | Useless | Idle link | Start | End | In all |
|---|---|---|---|---|---|---|---|
| `field` | 5.4 | 1.2 | 0.7 | 1.1 | 3.3 | 0.1 | 11.7 |
| At 512 MB | 5.2 | 1.0 | 0.3 | 0.9 | 1.7 | -0.1 | 9.1 |

With the cores 79 to 90% busy, `field` gives 1.12 to 1.17. Hosts that are shorter of processor time than that can do much
worse while the bed still says `ok`, so run it alone.

`bench/main-job` (29 peers, 64 MB, no root) gives 1.14 at 32 to 33 ms of CPU for each MB. Run alternately with it, the
first working commit, 2817604, gives 1.18 to 1.21 at 48 to 54.

### Against other tools

`linkbed/run SCENARIO --tool libtorrent-bbr`, with the options that the bed's baselines give.

| Scenario | Kestrel | libtorrent over BBR | Kestrel's lead, last peer |
|---|---|---|---|
| `field` | 1.12 | 2.35† (2.38), three seeds on an idle Zen 5 | 2.1x (1.9x at the median peer) |
| `satellite` | 1.26 | 4.42, idle; 4.07 and 4.42 beside other runs | 3.2x to 3.5x |
| `camps` | 1.23 | 7.98 and 8.18, idle | 6.5x |

## Small bundles, queues and other traffic

| Figure | Target | Result | Kind and command |
|---|---|---|---|
| 10 MB at a 100 ms round trip | the bound plus 3 s | plus 2.1 s (busy: 2.0 to 2.2 s) | measured, idle: `field.toml --set bundle.mb=10` |
| 10 MB at 600 ms | the bound plus 8 s | plus 6.8 to 7.5 s | measured, idle: `satellite.toml --set bundle.mb=10` |
| 500 kB to 40 peers at 1 Mbit/s | | 2.5 to 3.8 times the bound, with 14 to 18% of bytes dropped | simulated |
| Delay added on 2 s queues, median | 100 ms | 17 ms for one peer's link (25 at worst). 78 to **102 ms** where 30 peers share a link and form no site | the first measured: `smoke.toml` with 64 MB and `queue_ms=2000`; the second simulated |
| Sent bytes dropped in queues | 3% | under 1% on the bed's scenarios; **3.3 to 5.4% on 10 ms queues; 7 to 10% at 1 Mbit/s**, where a queue is eight packets; **over 3% in a third of 44** uneven fleets: five at 10 to 17%, **31%** on seed 606 and **49%** on 305 | the first measured; the others simulated |
| Share that one TCP flow keeps of 20 Mbit/s | a third | 11.7 to 14.1 Mbit/s through a router, whichever came first. After a spell of loss on a 20 ms queue, **about 2 of 40** in three runs of six, and 21 in four of four with `--down 36mbit`. When the queue is the sending host's own: 13.4 if TCP came first, else **2.8** | measured: `bench/tcp-share`, altered for the last two to add the loss or move the queue |
| The peer's share beside that flow | | 5.3 to 7.6 Mbit/s | the same |
| The bundle's time beside such a flow | | 3.0 to 3.8 times the bound; up to 6.4 with one source and a queue of 1 s | simulated: `neighbour.toml --set bundle.mb=20` |
| `--up`, `--down` | 2% | within 2% over 20 s. Over the worst 10 s, 1% above an `--up` of 32 kbit/s | simulated: `kestrel-matrix caps/ --all` |
| Speed 3 s after an outage of 1 to 100 s | full | 96 to 97% | simulated: `kestrel-matrix recovery/ --all` |
| A finished peer sends | nearly nothing | 1.7 kbit/s | simulated: `kestrel-matrix finished_fleet --all` |

## Uneven fleets

Seeds of `bench/uneven show N`. The target is 1.35.

| Seeds. Only 303 and 501 to 516 were tuned on | Kind | Ratios |
|---|---|---|
| 301 to 312 | simulated | 1.06 to 1.28 on ten; **1.40** and **1.45** |
| 201 to 212 | simulated | 1.11 to 1.29 on ten; **1.49** and **1.50** |
| Eight with sites, from 103 to 118 | simulated | 1.15 to 1.34 on six; **1.353** and **1.53** |
| 601 to 612 | simulated | 1.11 to 1.29 on eleven; **1.69**, on a fleet whose 40 draws average 1.34 |
| 501 to 516, two draws each | simulated | 1.33 on average. The worst two, **about 1.8**, have one thin source, whose bound leaves out the sites' loss |
| 201 to 205 | measured on the bed | 1.09, 1.32, **1.46**, 1.19, 1.24 |

Fast peers at long round trips can take several times what their own links allow when the bundle is sized for slow
ones. The worst class of a seed takes about 1.4 times its allowance at the median, and **2.0 to 3.1** in six of 44 seeds (simulated).

## Sites

Simulated: `kestrel-sim camps.toml --set ...`, or for the last six rows the fleets in the journal (the entry `sites.md`).
Copies are the worst site's, and include 5% of headers and the laptops' own 5% loss.
The target is 1.15 copies, or 1.5 without labels.

| Case | Ratio | Copies |
|---|---|---|
| As it is, three seeds | 1.20 to 1.22 | **up to 1.16** (1.10 to 1.12 measured on the bed, and once **1.21** with no loss) |
| `labelled=false` | 1.20 to 1.21 | 1.16 |
| `camp.nat=true` | 1.19 to 1.21 | **up to 1.155** |
| One site of 100 laptops, 12 seeds | 1.16 to 1.22 | 1.15 to **1.16** |
| The gateway killed three times | 1.16 to 1.18 | 1.10 to 1.11 (**1.48**† in one run of six real processes, 30 MB) |
| 40% of the laptops killed, twice | 1.40 to 1.53 | **1.25 to 1.26** |
| A site whose own radio channel is the limit, 6 seeds | 1.10 to 1.11 | 1.10 to **1.22** |
| A relay box and seven thin laptops, 60 seeds | 1.25; **13 over 1.35, up to 2.08** | **1.20**, and up to 1.92 |
| Four close peers with thin uplinks and no shared link, 60 seeds | 1.22; **two over 1.35, up to 1.42** | |
| Twenty such peers | **1.71, and up to 2.09** | |

## Behind NAT

Simulated at 7e157ca with `bench/reach --tenth --seeds 1`: 500 laptops of 10 Mbit/s at 100 ms and 30% loss, three sources of
300 Mbit/s, and 20 MB. Each figure is of one seed. The same rows with 5,000 laptops have not been run.

| Fleet | Figure | Target |
|---|---|---|
| Each behind a port-changing NAT | 1.18 times a copy for each through the sources' uplinks | 1.20 |
| The same with the fleet's view open | 2.2% longer, and all counted | 3% |
| An update of 0.2 MB to it, after an idle hour | all hear of it in 0.4 s | 10 s |
| 25 teams of 20 behind such NATs | 1.08 copies leave the sources for each team | 1.25 |
| Each behind an ordinary NAT | 0.96 times the same fleet's time with no NAT | 1.15 |
| The same with the fleet's view open | 0.8% shorter, and all counted | 3% |
| 40% port-changing, 55% ordinary and 5% dialable | **1.60** times a copy for each of the 40% through the dialable uplinks | 1.3 |

With 5,000 laptops behind port-changing NATs and the view open, a bundle of 0.2 MB took 25 s, and all were counted (simulated).

Measured with `bench/nat-crowd`: 1,000 real peers behind Linux's NAT, half of each kind, all got an exact copy of 1 MB from one
contact, which peaked at 21 MB. That took 327 s on a machine with far more work than cores, so the time says little.

## Overlap and recoding

| Figure | Target | Result | Kind and command |
|---|---|---|---|
| Disjoint groups of 50, blind: random, round-robin | 56%, 31% waste | 56.1%, 30.4% | real payloads, modelled link: `kestrel-layouts` |
| Grid 50+24 in segments of 250 groups, blind | 1.5% | 1.13% (worst seed 2.08%) | the same |
| Grid 32+8 with feedback, 32 groups | 1% in 2.2 rounds | 0.50% in 2.06 (4 groups: 1.27%) | the same |
| Chain of six relays, last peer | sooner than without recoding | 16.7 to 17.7 s, against 24.3 to 24.6 s | measured: `bench/chain`, `RECODE=no bench/chain` |
| There: recoded beyond the first relay; useless a hop | half; 4.5% | 58 to 74% (16% at the least hop); at most 2.5% | the same |
| Time saved by recoding: flat, satellite | | 3%, 4% | simulated: `--set recode=false` |
| Time saved by overlap | | 1.5 to 8%; useless packets 0.7% against 2.1% | simulated: `--set geometry.overlap=disjoint` |
| Last 1% at 512 MB when a fifth of the peers die or trickle near the end, 99th percentile | 5% | 1.4%, 2.4% | simulated: `flat.toml` with an event |

## Processor

| Figure | Target | Result | Kind and command |
|---|---|---|---|
| A relay at 100 Mbit/s and 30% loss, whole program | 8 ms/MB | **18.5 to 20.1 ms/MB** | measured, idle: `kestrel demo --size 100MB --peers 6 --rate 143mbit --json` |
| The same, held to SSSE3 | 15 ms/MB | **38 to 42 ms/MB** | the same, with `KESTREL_KERNEL=ssse3 OPENSSL_ia32cap='~0x1200000200000000:0'` |
| An idle peer | 0.5% of a core | 0.08% with one file, **1.5%** with 10,000. While it [rereads its copy](../store/storage-in-0.3.1.md), 50 minutes a day for 12 GB: **0.8%** and **2.0%** | measured, busy |
| One pair on loopback | 2 Gbit/s | **1.62 to 1.84 Gbit/s** | measured, idle: `kestrel demo --size 1GB --peers 1 --rate none --loss 0 --rtt 0` |
| Decoding, against Gauss-Jordan on ISA-L | 2x | **1.4 to 1.8x** with AVX2 and **1.2 to 1.5x** with SSSE3, idle; **1.5** to 2.5x with GFNI, busy | measured: `kestrel-codec-bench` |
| Decoding with groups of 16, 32, 64, 128, 256, 512 | | 1,370, 810, 420, 190, 70, 25 MB/s with AVX2; 3,551, 2,351, 1,368, 597, 229, 86† with GFNI | the same |
| A fifth of the fleet short of CPU: the rest's time | 1.15x | 1.0x measured; 1.05 to 1.06x simulated | `bench/starved.toml`, `starved.toml` |
| Useless packets at those peers, and at others | no more | **0.8 to 4.9%** and 0.6 to 1.0% measured; **2.5 to 3.8%** and 1.0% simulated | the same |

At these costs a laptop five times slower than this processor relays about 70 Mbit/s on one core, or 35 without AES and
SHA instructions (extrapolated). NEON is tested under emulation and has not been timed.

## Updates

Measured, busy. Bytes delivered to a peer, headers and index included, over the new bytes; the target is 1.35.
`linkbed/run SCENARIO --set bundle.mb=400 --set bundle.changed_percent=5 --set bundle.files=N`.

| Scenario | Files | Median peer | Worst peer | Last peer |
|---|---|---|---|---|
| `field`, two runs | 1 | 1.25, 1.26 | 1.30 | 24 s |
| `camps`, two runs | 1 | 1.19, 1.21 | **1.40** (6 of 60) | 23, 25 s |
| `field`, five runs | 2,000 | 1.24 to 1.25 | 1.29 to 1.34 | 20 to 33 s; 69 s with the cores 94% busy |
| `camps`, two runs | 2,000 | 1.21, 1.22 | **1.43**, **1.42** (7 and 8 of 60) | 36, 40 s |

The bound on `field` is 5.7 s, but all 61 peers copy their old version on one disk. The bed turns loss on only for the update.

| Case | Target | Result |
|---|---|---|
| One line changed in 12 GB and 100,000 files | 2 MB | 53 to 71 KB received |
| Debian's kernel source, 6.1.170 to 6.1.176 (1.3 GB) | 1.5x of rsync | 10.0 MB: 0.61x of `rsync -az`, **2.3x** of `rsync -rlcz`, both with zstd level 1 |
| Its first delivery | | 383 MB |

## Size and scale

5,000 peers with 12 GB each has not been run. It is **extrapolated** to about 1.10 times the bound, from each axis on real
machines and from a simulation of both with 30% of the bundle.

Measured on real machines†, one run each, with three sources. Every copy was checked with `sha256sum`. The commands are in
benchmarks.md.

| Run | Target | Last peer | Median | Machines busy: median, most |
|---|---|---|---|---|
| 5,000 peers on 253 machines, 128 MB, each peer behind its own 10 Mbit/s, 30% loss and 100 ms | 1.35 | 1.24 (182 s) | 1.17 | 68%, 89% |
| The same on 231 machines | 1.35 | 1.25 | 1.18 | 71%, 90%; 96% or more with the tunnels |
| On those 231, in 47 sites: the publisher killed, 24 machines without power for 12 to 30 s, one site cut off for 58 s | every copy exact, no progress lost | 1.46; both held | 1.18 | 68%, 91% |
| 12 GB in 10,000 files to 180 machines; the network's own 200 Mbit/s, 30% loss and 100 ms | 1.15 | 1.13 (542 s) | 1.08 | 51%, 62% |

In the last, the network loses packets before its rate cap, so the bound is 12 GB at the full 200 Mbit/s.

| Run | Target | Ratio | Kind |
|---|---|---|---|
| 1,000 peers on one machine, 12 MB, 1.5 Mbit/s | | 1.41 | measured, Zen 3, 32 cores 82% busy: `PEERS=1000 MB=12 FILES=20 MBIT=1.5 bench/main-job` |
| 12 GB to two peers on one machine, 800 Mbit/s, at fad74dd | | 1.09, in 96 MB of memory | measured, busy: `PEERS=2 MB=12000 FILES=1000 MBIT=800 bench/main-job` |
| 5,000 peers, 100,000 packets, 40 Mbit/s, flat; seeds 1 (tuned on) to 4 | 1.35; 3% useless | 1.31, 1.29, 1.30, 1.27; 0.8% | simulated: `fleet.toml` |
| About 5,000 peers in 50 sites of 10 to 190, 100,000 packets; three seeds | 1.45; 3% useless | 1.27, 1.28, 1.29; 2.9 to 3.0%; **1.17 to 1.19** copies at the worst site | simulated: `fleet-sites.toml` |
| 5,000 peers, 3.6 GB, 40 Mbit/s | | 1.10†, with 99% of peers by 1.09; 0.2% useless | simulated: `fleet-12gb.toml`, 87 minutes on 16 threads |
| 40 peers, 12 GB; and 3 GB | | 1.064†; 1.072 | simulated |

In `fleet-12gb.toml` only the bundle is scaled. The fleet, the links, the symbols, the segments and the 890 KB index have their
true sizes, so the start and the tail count 3.3 times as much as they would. Bigger symbols distort more:
the journal (the entry `simulator.md`) compares both ways.

| Peers (simulated, 23 MB, bound 6.6 s) | Last peer | Control, of data | Memory each, without payloads | Joined: median, last |
|---|---|---|---|---|
| 50 | 8.3 s | 1.6% | 759 KB | 0.4 s, 0.5 s |
| 500 | 9.1 s | 1.8% | 638 KB | 0.4 s, 0.6 s |
| 5,000 | 11.1 s | 1.9% | 642 KB | 0.8 s, 2.2 s |
| 50,000 (`bench-membership` alone) | | 191 B/s when idle | 37 KB | 3.7 s, 19.5 s |

| At 12 GB (measured) | Target | Result |
|---|---|---|
| Peak memory | 256 MB | 62 and 44 MB with three peers on one machine. On real machines†, peers 108 to 151 MB at 200 Mbit/s and sources 63 to 66 MB |
| The same with a small bundle | 30 MB | 13 MB at 100 kB, 23 MB at 10 MB, 27 MB at 60 MB (`kestrel demo`). **35 MB** at 64 MB by satellite, and **34 to 35 MB** on `field` |
| Unwritten page cache | bounded | 36 MB† |
| Disk space; bytes written | 1.1x; 1.25x | 1.002x; 1.024x. On real machines†, 1.006x; 1.064x. **3.2x; 3.9x** for files of 1.3 KB |
| A disk of 35 MB/s and 400 operations a second, at 100 Mbit/s | keeps up | 1.056 times the bound for 2.4 GB, but **3.6** with 100,000 tiny files. The store alone, with its read-back from the medium, takes 128 MB in 10.3 to 10.5 s of an ideal 10.24, but **31 to 34 s** as 100,000 files |
| Receiving again after a restart | 5 s | 1.0 s (1.3 s at worst in the 520 restarts above†) |
| A new version known to 640 peers | 10 s | 1.3 s |

| `bench/growth`, unrepeated data generated on reading | 12 GB, 10,000 files | 120 GB, 100,000 files |
|---|---|---|
| Index | 0.889 MB | 8.90 MB |
| Peak memory: source, receiver | 55 MB, 78 MB | 104 MB, 133 MB |
| Receiving again after a kill | 1.0 s | 1.1 s |
| `publish`: processor time, peak memory | 54 s, 111 MB | 556 s, 274 MB |

## Commands

Measured on 4 cores with a warm cache, idle, in seconds. A transfer includes about 2 s of staying on to serve.

| | 6 bytes | 200 MB, one file | 200 MB, 100,000 files | 12 GB, 10,000 files |
|---|---|---|---|---|
| `publish` | 0.01 | 0.28 | 1.1 | 13.7 |
| `verify`, which reads the disk | 0.01 | 0.11 | 4.9 | 6.1 |
| `status` | 0.01 | 0.01 | 0.01 | 0.01 |
| `export` | 0.01 | 0.23 | 0.54 | 11 to 24 |
| `import` | 0.01 | 0.60 | 8.0 | 32 to 86 |
| `cp -r`, then `sync` | 0.01 | 0.15 | 5.1 | 7.4 |
| Transfer at 100 Mbit/s, 30% loss | 2.3 | 24.9 | 25.6 (target 37.4) | |
| Transfer on plain loopback | 2.0 | 3.0 | 8.0, 8.4, **11.1** (target 9.0) | |

Release 0.3.0, measured idle with each command as a whole process, through `export` and `import`. Each update changes one file. Medians of three
runs in seconds, with 0.2.0's in brackets, taken alternately.

| | 3 files, 6 kB | 50,000 files, 200 MB | 40 files, 1 GB |
|---|---|---|---|
| `publish`, which now writes a snapshot of the 1 GB too | 0.04 (0.05) | 0.89 (1.51) | 1.03 (0.85) |
| First install | 0.09 (0.09) | 6.3 (6.7) | 3.5 (3.5) |
| Update | 0.08 (0.08) | 8.2 (9.0) | 1.6 (1.6) |
| Update that prunes a version | 0.11 (0.11) | 12.0 (12.4) | 1.7 (1.7) |
| Withdrawal | 0.12 (0.11) | 20.3 (21.8) | 1.95 (1.68) |

## The fleet's view

Release 0.3.0, measured on a busy machine: 200 real peers on loopback with `--link-loss 35` get their go 17 to 24 s after the last
one has started, in four runs. Alternately with it, 0.2.0 took 18 to 23 s.

Simulated with 5,000 peers, 30% loss each way and no data traffic: `census-bench`.

| Case | Share of a 10 Mbit/s link (target 0.5%) | Age of a row: median, 99%, worst (target 15 s) |
|---|---|---|
| Steady | 0.47 to 0.48% | 4.9 to 5.6, 15, **22 s** |
| 50 deaths a minute | **0.72 to 0.94%** | 5.7, 15, **25 s** |
| The first count, about 42 s | **about 4%** | |

The page redraws 5,000 rows' data in about 90 ms (measured in Chromium).

## Faults

| Check | Result | Command |
|---|---|---|
| Mixed faults, simulated | 420 of 420 seeds | `scripts/test unit` |
| 5% of members lie, simulated | at most 1.5 times the clean time; every liar named | `sim_test --gtest_filter='Pollution*'` |
| Real processes, operators and users' programs, under mixed faults | 54 of 54 fleets | `python3 -m tests.audit --round SEED` |
| Fuzzing under sanitizers | each target for 10 seconds, no finding | `scripts/test fuzz` |

## Where it is slow

- The first count of 5,000 peers takes about 42 s.
- A region with dozens of teams spends 20 s or more on handshakes if all start at once, and much longer behind an uplink of 1 Mbit/s.
- Where lossy links branch with no machine at the branch, the last peer can take twice as long as the links allow. Put a box there.
- In the simulator, about one deeply nested fleet in ten takes twice as long as its links allow, and two in a hundred over four times.
- Behind six lossy hops, a machine whose only contact is the source can take five minutes to connect. Name a nearer one with `--peer` too.
- A box that restarts with a whole copy counts as a source, so peers behind it may also fetch from further away.
- A source with few children can send far less than it could for tens of seconds.
- A cast goes at its median member's pace. A member that is very short of processor time can take three times as long as the rest.
- Under an access point whose stations doze, a crowd takes about 1.7 times what the channel allows, and up to 2.7 with late or very lossy members.
- In a crowd on links of 64 kbit/s, the last laptop can take twice as long as its link needs.
- A wired box can take 25 s to become the gateway of a crowd, and a laptop with a slow link can get that job. An urgent file can take twice its time alone.
- A second correction in one transfer can split a crowd.
- A member with two LANs casts into the second only if it is the gateway or has the whole version.
- After a relay has restarted, an update behind it can stand still for about 15 s.
- Fetching 1,000 bundles at once takes about 12 times the processor time of 100.
- An update of a million files is likely to need over 256 MB.
- A repair of the installed version can fetch old bytes that an update replaces, up to 4% of that update. A chain of patches that does not pay costs about 6 kB for each.
- A broadcast's listener needs free space of 2.4 times the bundle for full speed. With little more than the bundle's size it is many times slower.
- At 100 Mbit/s, an update that touches over about 30 MB can finish up to a second later than it would without a patch.
- A laptop that is two or more versions behind fetches whole pages of the index.
- A laptop whose own link is slower than its cast drops the excess there.
- Two peers keep the path on which they met, even if a faster one opens. A member with a low `--up` that casts a whole version sets the pace of its site.
- A promotion can make a laptop fetch the first third of a patch again.
