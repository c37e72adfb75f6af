# Where the time goes at full size

## The questions, written before the runs

One machine with 32 cores carries about 1,000 idle peers, or 20 that take 12 GB at full speed. It cannot answer these:

1. Do 5,000 real peers that start together hear of a version, get a small bundle, an update and a go as fast as the simulator says?
   That needs about 256 cores for ten minutes.
2. How long do 12 GB take to 5,000 laptops in camps, when the publisher, a tenth of the laptops and one camp fail at the peak? Where does
   that time go, and why are the last ones last? A rehearsal on a few machines sets the rate and the cost.
3. With 40 camps that feed each other at 200 Mbit/s, some camps' casts starved while their members served other camps. The simulator does not show that at the sizes
   that it can run. Which remedy works? That needs 30 camps on 130 cores, for three minutes each.
4. After the first full run: why is one camp's gateway fed too slowly, and on what does a rented machine spend the 7 ms for each MB that its laptops do not? One
   machine holds only three camps, and its memory and network cost far less. That needs 20 camps on 170 cores, for about eight minutes.
5. Do the remedies for those bring 12 GB to 5,000 laptops in nine minutes? That needs a rehearsal with 20 camps, and then the full run once more.
6. Do gateways fill only 88% of their links because rate control takes clumps of packets for a queue? The simulator says that it could be, but nobody has measured a real
   network's clumps, and one machine has neither them nor the cores for gateways with 16 parents. That needs about 90 camps of three on 180 cores, for ten minutes.
7. How long does the whole job take with the remedies? That needs a rehearsal with a few camps, and then one full run.

## 12 GB to 5,000 laptops, with full links

One run, of d8aa1131. **Half had the bundle after 504 s, 90% after 561 s, and the last after 727 s.** All 5,000 copies were compared byte by byte and were exact, and no
reported progress fell. Of the 4,482 laptops that no fault touched, 4,313 were complete in nine minutes.

The fleet, the links and the faults were those of the run before, below, and no machine was left out. **The hosts were kinder:** they took 3% of the median machine's time away, against 10%,
and over 30% from one machine, against 16. The emulated link and the thin disks had also become cheaper. So much of the shorter tail is not the product's. The median's gain is:
on machines that lost under 5%, the median camp went from 550 to 503 s.

**The limit is 457 s:** 12 GB over 300 Mbit/s, less 30%. Headers make that about 483 s, and a cast to 19 laptops must add 2.7%, which gives 496. A laptop that was down for a minute needs 60 s more.

| Phase, in seconds from the start | Half | 90% | The last |
|---|--:|--:|--:|
| Has heard of the version | 1.6 | 3.2 | 3.5 |
| Has reported its first data | 5.4 | 6.2 | 7.3 |
| Has half of the bundle | 258 | 316 | 473 |
| Has saved all of it | 504 | 561 | 727 |
| **Is complete** | **504** | **561** | **727** |
| The goal | 510 | 570 | **640, missed** |
| The run before | 559 | 592 | 896 |
| This run, over the limit | 1.10 | 1.23 | 1.59 |
| The 4,482 that were neither killed nor cut off | 504 | 520 | 727 |
| The 500 that were killed | 563 | 579 | 726 |

The long tail is 167 s. After 640 s, 27 laptops of three camps were left. The camp that was cut off took 565 s, and a killed laptop ended 60 s after its camp.

| Share of the first 561 s, as a mean | All laptops | The last 10% |
|---|--:|--:|
| Receiving from a cast | 84.6% | 86.7% |
| Receiving by unicast, mostly as a gateway | 4.4% | 2.2% |
| Complete, and waiting for the others | 8.3% | |
| Killed | 1.2% | 9.4% |
| Waiting for its index or first data | 1.4% | 1.6% |
| Its downlink was busy; with bytes that it kept | 87.3%; 81.3% | 84.8%; 78.6% |
| Sending, in links of 300 Mbit/s | 8.4% | 4.4% |
| Computing, in cores | 14.9% | 14.3% |
| Its loop was ready, but waited for a core | 7.7% | 9.3% |
| Its disk had a request | 5.6% | 8.0% |

The median gateway filled 98% of its link, from 13 parents. Of all data packets 2.9% were useless. A listener took 5.8 ms for each MB and 103 MB of memory, and a camp's busiest laptop 18.6 ms,
so **the processor time hardly fell.** A camp's largest process had 211 MB at the median and 255 at most, where the goal is 160. The sources had 272 MB, against 688.

**Why the last were last.** Of the last 500, 395 had been killed and 19 cut off. The rest were on slower machines.

| Time that the host took away | Camps | The median camp | The slowest |
|---|--:|--:|--:|
| Under 5% | 162 | 503 s | 565 s, which was cut off |
| 5 to 10% | 54 | 506 s | 534 s |
| 10 to 20% | 27 | 518 s | 550 s |
| 20 to 30% | 6 | 572 s | 639 s |
| 44% | 1 | 726 s | |

**What each change gave.** Only the first was measured by itself on real machines.

| Change | Its gain |
|---|---|
| [A downlink goes by its flows' least delay](../net/clumps-and-many-parents.md) | 90 gateways: from 22.8 to 24.2 MB/s, which is about 30 s here |
| [Fewer parents](../swarm/thin-parents.md) | Simulated: from 17 to 12, at the same rate |
| [A cheaper gateway and listener](../app/a-gateways-loop.md) | On one machine: 14% and 9% of their processor time, the second mostly in the emulated link |
| [A late caster makes up more](../swarm/what-a-cast-loses.md) | Simulated, with a caster that is stopped for 40% of the time: 3% |
| [A gateway that lags gives way](../swarm/a-gateway-that-lags.md) | Likely none here, since a camp's laptops share one machine |

**What stands in the way now.** The median is within 2% of what headers and the cast allow, and the 90% is set by the killed laptops' minute. The last are short of processor time.
A camp needs about four cores. In a rehearsal, one whose host took 55% worked on 2.9, was idle on 0.7, and took 1.5 times as long as the others. Its profile was flat: 55% in the 20 loops, 18% in
their disk threads, 12% in the thin disks, and no function of the kernel or the C library over 6%. So only less work for each byte in a listener would shorten that tail.

The run cost 643 core-hours, of which adding 250 machines took 142. Two rehearsals with eight camps cost 20.

## The second run, at 300 Mbit/s

One run, of 86acfe21. **Half had the bundle after 559 s, 90% after 592 s, and the last after 896 s.** Nine minutes are missed: 1,075 laptops were complete
by then, and 4,642 after ten. All 5,000 said `complete`, and no reported progress fell. **4,980 copies were compared byte by byte, and all were exact.** The
slowest camp was still comparing its 20 when the run reached its allowance of 750 core-hours, so I ended it. That camp's times come from its logs.

The fleet and the faults were those of the first run, below, with these differences. Links had 300 Mbit/s, and all that a camp or a source sent shared 900. No machine was left out.
Memory was touched for 8 s. Datagrams crossed between machines in the rig's trunk, and its bridges ran no firewall. The rig had become cheaper by about 0.7 ms/MB.
A camp compared its copies, at the lowest priority, as soon as it was complete. So the two runs are no pair, and not all of the gain is the product's.

**The limit is 457 s:** 12 GB over 300 Mbit/s, less 30%. With headers it is about 483 s, and 543 s for a laptop that was down for a minute. The processors'
limit is about 290 s at the median machine's cost, if it gets all its eight cores.

| Phase, in seconds from the start | Half | 90% | The last |
|---|--:|--:|--:|
| Has heard of the version | 1.7 | 2.6 | 22.5 |
| Has its first data | 5.1 | 5.9 | 23.5 |
| Has half of the bundle | 284 | 333 | 487 |
| Has saved all of it | 559 | 592 | 896 |
| **Is complete** | **559** | **592** | **896** |
| That, over the limit | 1.22 | 1.29 | **1.96** |
| The 4,482 that were neither killed nor cut off | 556 | 584 | 849 |
| The 500 that were killed | 587 | 616 | 896 |

The long tail is 304 s. The last undisturbed laptop took 1.86 times the limit, so the goal of 1.2 is missed. **Over the limit, this run is no better than the first,** which had 1.19, 1.28 and 1.65.
What changed is that the same machines now carry a fifth more. The camp that was cut off took 597 s.

| Share of the first 592 s, as a mean | All laptops | The last 10% |
|---|--:|--:|
| Receiving from a cast | 87.6% | 90.6% |
| Receiving by unicast, mostly as a gateway | 4.7% | 4.2% |
| Complete, and waiting for the others | 5.5% | |
| Killed | 1.0% | 3.6% |
| Waiting to hear of the version, or for its index or first data | 1.2% | 1.6% |
| Its downlink was busy; with bytes that it kept | 85.3%; 76.6% | 77.9%; 71.0% |
| Sending, in links of 300 Mbit/s | 8.1% | 4.4% |
| Computing, in cores | 14.0% | 13.8% |
| Its loop was ready, but waited for a core | 9.8% | 17.6% |
| Its disk had a request | 5.7% | 11.0% |

The median machine worked 49% of the time, and its host took another 10% away. A listener took 6.1 ms for each MB and 120 MB of memory. A camp's busiest laptop took 18.5 ms.
**A camp's largest process had 270 MB at the median and 365 MB at most, where the goal is 160. The sources had 636 to 688 MB.**
In the first run they had 118 to 204 MB, and with 40 camps 230. One's log shows it growing by 6 MB a second for the first minute. I did not trace that. Of all data packets 6.3% were useless.

**Why the last were last: slower machines.** The nine slowest camps were on machines whose hosts took 35 to 54% of their time away. The first run had counted that time as work.

| Time that the host took away | Camps | The median camp | The slowest |
|---|--:|--:|--:|
| Under 5% | 46 | 550 s | 578 s |
| 5 to 10% | 74 | 552 s | 591 s |
| 10 to 20% | 91 | 558 s | 606 s |
| 20 to 30% | 22 | 561 s | 627 s |
| Over 30% | 16 | 634 s | 847 s |

A killed laptop finished 32 s after its camp, since it catches up only when the cast has nothing new. Eight camps waited over 10 s for their first data, which is not traced.

**What stands in the way of nine minutes: gateways are not fed fast enough.** Even on undisturbed machines the median camp took 550 s. The median gateway saved 21.6 to 22.2 MB/s from
start to end, where its link allows 25, and its camp kept up with it. It had 17 to 20 parents, and 0.1% of what it got was useless. With 40 camps, gateways saved about 24 MB/s. So this
shows only at full size. I did not trace it, and no budget is left for another run. My guess is that gateways all stand at the same front, and a parent seldom has anything that its child lacks.
At 24 MB/s the median would be about 510 s. ([That guess was wrong.](../net/clumps-and-many-parents.md))

The run cost 747 core-hours, of which adding 236 machines took 119 and waiting for the last 30 camps to finish and compare about 195.

### What led up to it

Each row is one run at 300 Mbit/s, on other machines each time. They cost about 150 core-hours together.

| Build | Camps and size | What it showed |
|---|---|---|
| b0f73029 | 20, 12 GB, with faults | 536, 634 and 718 s, all exact. Slow machines lost 30 to 60% of their time to their hosts. Gateways fell to 21 MB/s for minutes |
| The same, with traces | 20, 3 GB, twice | Gateways [dropped able parents](../swarm/what-holds-a-camp-back.md). The trunk cut a machine's work from 64 to 60% |
| With the wrong build, by mistake | 24, 3 GB | Nothing new |
| With parents kept | 24, 3 GB | Gateways filled 94 to 99% of their links |
| 41699d68 | 40, 4.5 GB, with faults | Half at 1.14 of the limit. [A new gateway had nothing to cast](../swarm/a-new-gateway-with-nothing-to-cast.md), for up to 85 s. One camp's results were not fetched |
| With that mended | 14, 5 GB | I killed the gateway in 11 camps, and cut three off. All but one on a slow machine were at the full rate when I looked, 28 s after the kill and 20 s after the cut |

I had expected about 510 s for the median from these. That was wrong, because none of them was large enough to starve a gateway.

## The first run, at 250 Mbit/s

One run, of edb1393f with the five commits that end in dfef3609. It was the first time that the brief's case had been run. **All 5,000 copies were exact, and no reported progress fell.**

There were 250 camps of 20 laptops, each camp on one virtual machine with eight cores, and three sources on machines of their own. The bundle had 10,000 files. Each laptop was a
real process on its own ext4, on a thin disk, behind an emulated link of 250 Mbit/s that lost 30%. A camp had a LAN that passed multicast, and all that its members sent shared 750 Mbit/s.
Machines were 60 ms apart. After 240 s the publisher and 500 laptops were killed, and one camp was cut off. That was undone 60 s later.
Of 253 machines, the three that had been slowest in a rehearsal or a hashing test were left out. Each machine's memory was touched beforehand, as far as 14 s allowed.

**The limit is 549 s:** 12 GB over 250 Mbit/s, less 30%, with nothing for headers. With them it is about 580 s, and 640 s for a laptop that was down for a minute.
The processors' limit is about 440 s, by the 14.8 ms that the machines really spent on each MB. At 300 Mbit/s, which nine minutes need, six of ten machines could not keep up in the rehearsal.

| Phase, in seconds from the start | Half | 90% | The last |
|---|--:|--:|--:|
| Has heard of the version | 1.7 | 14.3 | 29.3 |
| Has its first data | 4.7 | 15.4 | 32.2 |
| Has half of the bundle | 330 | 381 | 537 |
| Has saved all of it | 650 | 703 | 905 |
| **Is complete** | **650** | **703** | **905** |
| That, over the limit | 1.19 | 1.28 | **1.65** |

The long tail is 202 s. The last undisturbed laptop took 1.56 times the limit, so the goal of 1.2 is missed. So are nine minutes: the first laptop took 607 s.

| Share of the first 703 s, as a mean | All laptops | The last 10% |
|---|--:|--:|
| Receiving from a cast | 86.3% | 95.0% |
| Receiving by unicast, mostly as a gateway | 4.6% | 1.9% |
| Complete, and waiting for the others | 7.2% | |
| Killed | 0.8% | 1.6% |
| Waiting to hear of the version, or for its index | 1.0% | 1.3% |
| Its downlink was busy; with bytes that it kept | 85.9%; 77.6% | 81.6%; 73.9% |
| Sending, in links of 250 Mbit/s | 8.1% | 3.0% |
| Computing, in cores | 15.5% | 15.1% |
| Its loop was ready, but waited for a core | 10.5% | 16.5% |
| Its disk had a request | 5.4% | 8.9% |

The machines were 64% busy at the median, and 81% at most. A listener took 7.9 ms for each MB and 133 MB of memory. **A camp's busiest laptop took 25 ms, and 279 MB where the goal is 160.**
Of all data packets 5.2% were useless. The faults did not show in the others' rate: 19.05 MB/s before, 18.9 during and 19.0 after.

**Why the last were last.** Of the last 500, 103 had been killed. A killed laptop finished about 42 s after its camp. The rest were whole camps.

- **A slower machine, in 15 of the last 25 camps.** There the first laptop finished over 20 s before its camp. In the last camp that was the gateway, and its cast went from
  9,700 to 13,900 packets a second as soon as it had nothing left to fetch. One loop does both jobs, and where that often waits for a core, the fetch seems to win.
- **A gateway that was fed too slowly.** In the one such camp whose logs were kept, it fell from 13,400 to 9,600 packets a second with 25 to 28 parents, and stayed there to the end. That is not traced.
- 31 camps waited over 10 s for their first data, probably because 5,000 machines dialled three.

**What stands in the way.** Laptops were busy receiving, so the link is the limit for most, and the rest is the tail. The next step is to move work off a gateway that lags:
let the cast go first on its loop, or let a second member cast. The emulated link runs on that same loop, which makes it worse by an unknown amount.

The run cost about 820 core-hours, a third more than planned. Adding 243 machines took 120 of them. I kept all machines until the last three had compared their copies, which took 115 more.

## 10 MB to 5,000 peers at 1 Mbit/s

Each had its own link with 30% loss and 100 ms, on 36 machines that were about 65% busy. There were three sources of 100 Mbit/s. The limit is 114 s. Each column is one run, and every copy was exact.

| Half, 90%, the last | e70d9b1f | 8766cf1d |
|---|---|---|
| Has heard of the version | 2.5, 3.6, 9.8 s | 2.6, 4.7, 12.4 s |
| Has its first data | 6.2, 7.2, 10.8 s | 7.0, 7.7, 12.4 s |
| Is complete | 149, 159, 196 s | 144, 152, 181 s |
| Until 90%: downlink busy; useful; uplink busy; computing | 80%; 72%; 79%; 2.7% | 83%; 75%; 82%; 2.4% |
| Control traffic | 8.8% | 6.4% |
| The go | 60 s | 17 s |
| An update of 20 kB | 26.6, 27.1, 30.1 s | 5.4, 5.8, 8.8 s |

In the first run the last peers had kept one slow parent for up to two minutes. In the second they had three or four, and still got two thirds of their links. Uplinks are as
scarce as downlinks in this fleet. The second count ran before 1eebd2fe, which makes a count wait until it has stayed whole.
