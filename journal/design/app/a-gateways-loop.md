# A gateway's loop, and a camp that is short of processor time

**Problem.** In [the full-size run](../testing/where-the-time-goes.md), camps on hosts that lost 35 to 54% of their cores made a tail of five minutes. A gateway took 18.5 ms for each MB,
nearly all on one thread. That is 46% of a core, which such a host does not give. Other threads never helped. They began only once the loop had *run* for half of the time, they took no
multicast, and they took nothing behind an emulated link.

Figures are ms for each MB, from `fleet-rig --lan` at 300 Mbit/s and 30% loss on six cores of a shared Emerald Rapids guest. The same listener cost from 3.0 to 5.5 within an hour. So builds were compared
at the same time, as fleets side by side or as listeners of one camp. Samples begin after 27 s, since a gateway [recodes its first 256 segments](../swarm/casting-onward.md), and a listener then costs half as much again.

## Result

Three fleets side by side, three times, each one source and a camp of nine. The fixes since 0.4.0 had cost a listener nothing. The gateway's first pair differs, and the other two do not.

| | 0.4.0 | 4ba02bca | 0169fb2f |
|---|---|---|---|
| Listener | 3.02, 3.64, 4.18 | 3.03, 3.58, 4.22 | **2.79, 3.27, 3.78** |
| Gateway | 6.88, 8.74, 9.99 | 7.81, 8.87, 10.08 | **6.77, 7.70, 8.42** |
| Gateway's peak after 39 s, MB | 164, 153, 153 | 163, 174, 152 | **134, 135, 135** |

These gateways had one parent and no children. With children they peaked at 133 to 179 MB. We did not reproduce the full run's 270, so that goal is not shown to be met.
**Most of the listener's 9% is the emulated link's.** The product's part is about 3%.

| Last over the bound, and ms for each MB | Before | After |
|---|---|---|
| `weak`, by turns with 0.4.0 | 1.11, 1.11, 1.11; 6.3, 6.3, 6.5 | 1.14, 1.11, 1.13; 7.0, 5.7, 5.7 |
| `hangar` with 400 MB, by turns with 4ba02bca | 1.15, 1.16; 3.1, 3.6 | 1.15, 1.16; 3.5, 3.6 |
| `gigabit` with 1 GB, the same | 1.16, 1.16; 3.0, 3.7 | 1.18, 1.16; 3.3, 3.6 |

So `weak` meets 1.18 here, but so does 0.4.0. It misses only where a MB costs over the 7.6 ms that a fifth of a core allows. The later build also has that day's changes to rate control.

## Each change by itself

| Change | Gain | Measured |
|---|---|---|
| A cast's bursts own what they read, so other threads can mix, seal and send them. Waiting for a core counts as busy | With 74% of each core taken away, the loop took 3.2, 3.2 and 3.5 against 6.1, 5.4 and 5.8. The process took about 2% more | Three pairs by turns, with and without counting the wait |
| A caster's votes are updated, not counted anew in a map for each report | About 0.5 of a gateway's 11.8, with seven members and 12 GB | All work on reports in two profiles, 0.68 and 0.15. The second had 6 GB |
| Reads stop at about 64 kB, so the kernel copies into a warm buffer. All sockets are merged with no copy | 0.05 of a listener's 3.35 | The kernel's copy, in one camp |
| The collector lets go of a piece before it stores the packet. The atomic step had waited for that store | 0.04 | The same camp |
| A cast's envelope is in the nonce, and not associated data | 30 ns of 235 for each packet, or 0.02 | A microbenchmark. It did not show in fleets |
| A layout's links lie in one array, and not in 400 | Under 0.05 | Not measured alone |
| *Rig.* What cannot have crossed the emulated link stays in the socket | About 0.3 of a listener's 4.3. Under a tenth of datagrams are still copied | Fleets side by side. A first limit of 28 ms was shorter than a cast's standing queue of 40 |
| *Rig.* A short burst crosses the emulated uplink unmade | About 0.3 of a gateway's 11.0, and 19 MB | One pair, together with the first row |
| *Rig.* The thin disk has three threads and requests of 256 kB, not ten and 1 MB | 0.78 to 0.57, with two threads. In camps about 0.7 to 0.55 | Disks side by side |

**The threads did not make a starved camp faster here:** 22.1, 21.9 and 23.9 MB/s against 22.7, 21.3 and 22.6. We took time away with a real-time process on each core, which the scheduler can
move a thread around, and those machines were over 90% busy. So their limit was the sum of all work. We hoped that the shorter loop would count where time is really stolen. But in a rehearsal with eight real camps, the one
whose host took 55% needed 191 s against the others' 126, and it too was short of processor time as a whole. **So that tail is not cured.** Only a cheaper listener would shorten it.

Ticks go through the same thread as the data. One that overtook it would have members report as lost what has not yet left.

## A stop is not a queue

A backlog of over 512 datagrams was stamped with the turn's start, so that a slow peer would ask for less. But one stop of 20 ms makes such a backlog, and over half of real gateways' readings of
their link's rate were nonsense. Now a backlog keeps its stamps until the peer has been behind for 100 ms. With 11% of a core, `weak` took 1.29, 1.36 and 1.32 against 1.31, 1.59 and 1.33.
Over what a MB cost in each run, those are equal within 3%.

## What stands in the way

A listener in a quiet minute, and what each stage takes alone with warm bytes:

| Stage | Now | Floor |
|---|--:|--:|
| Solving and counting | 0.6 | 0.15 |
| The page cache and the file system | 0.5 | 0.15, past the cache |
| Two fingerprints, and the hash | 0.27 and 0.2 | 0.2 and 0.16 |
| The cipher | 0.24 | 0.15 |
| The kernel's receiving, and keeping each packet | 0.35 | |
| All other logic, the heap and the emulator | 0.7 | |

Each byte passes about ten times through memory outside the core's cache, and one core does that at 0.1 for each MB. No function has a tenth of the time. A gateway's largest stage is mixing its cast,
at 1.3, where a source takes 0.6. Its plan goes over each cold segment about six times. We left that, since other threads now take it, and it is under 1% of a camp.

| Tried | Result |
|---|---|
| Prefetching the solver's targets; solving strips in reverse order | 0.436 and 0.458 against 0.431 |
| [A pool for blocks of packets](a-gateways-loop-pool.patch); no fast bins in the heap | The heap's share of a relay's loop went from 5.8% to 5.3%, and not at all |
| Poly1305 or UMAC for fingerprints | The same as GMAC when cold: 0.18 to 0.19. BLAKE3 takes 0.20 with AVX-512, so hashing twice would save 0.07 there, and cost elsewhere |
| [Writing past the cache](direct-writes.patch), again | 0.2 of a listener's 3.1. It still needs a rule for slow disks, so it stays out |

One lead is open. On rented machines the threads other than the loop took 3.5, against 0.8 to 1.4 here, while the loop took only about a third more. Our guess is the first touch of pages for the cache.
