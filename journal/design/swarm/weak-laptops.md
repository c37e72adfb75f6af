# Keeping up on a fifth of a core

## The problem

At 300 Mbit/s and 30% loss, a laptop with a fifth of a core has 7.6 ms for each MB. 07fa88a used 11.6 to 12.9. The aims were 1.30 times the
bound on the bed's `weak` and `hangar`, and 0.4 of 38c7834's cost on `field`. **All three were missed,** though `hangar`'s median laptop is within its aim.

Two kinds of virtual machine were used, neither with hardware counters. One was a Zen 5 with GFNI, kept busy by other work. The other was an otherwise idle
Zen 3 with AVX2. Even there a peer's cost rose from 11.4 to 14.6 ms with the number of peers beside it, since they share caches and memory. So most changes were
measured *side by side*: in one run, with every second laptop on the other build. Equal builds then agreed within 0.5%.

## Where it ended

On the idle Zen 3, one run each unless two are given. The bundles were of 500 MB for `weak`, 800 for `hangar` and 96 for `field`.

| | 38c7834 | Now | Aim |
|---|--:|--:|--:|
| `weak`: last / bound | 1.89 | 1.56 | 1.30 |
| Its ms for each MB | 14.1 | 11.1 | 7.6 |
| `hangar`: last / bound | not run | 1.39, 1.46 | 1.30 |
| Its median laptop / bound | | 1.29, 1.28 | |
| Its ms for each MB | | 9.1, 9.1 | 7.6 |
| `field`: ms for each MB | 39.8 | 23.3, which is 0.59 | 0.4 |

## What each change gained

| Change | By itself, in ms for each MB | How it was measured |
|---|---|---|
| Ranks: a row of links is reduced by its 16 terms, a group's own pivot is found without a search, and rows are whole cache lines | 0.60 to 0.49, and 0.72 to 0.53 with groups interleaved | A loop over 24 segments of 44 groups, Zen 5. Every need was the same as before |
| The solver keeps its lists, and sends for each payload while it works on coefficients | 0.65 to 0.52 | The same |
| The heap is kept, in huge pages | 12.04 to 11.73 on `weak`, and 25.9 to 24.7 on `field` | Side by side, Zen 5, by glibc's tunables |
| Of that, the huge pages | 14.83 to 14.57 on `weak`, and nothing on `field` | Side by side, Zen 3 |
| Pieces that are about to finish are not logged | 28.4 to 26.2 on `field`. Writes fell from 2.39 copies to 1.20 | Side by side, Zen 3 |
| Sparse mixes | 13.25 to 12.38 on `weak`, and nothing on `field` | Two fleets at once, Zen 3 |
| A cast in bursts and under AES, with its datagrams held in one buffer | Not measured apart. With the rows above, a member went from 12.2 to 7.8, and the caster from 9.7 to 7.1 for each MB sent | One run each on the Zen 5, the first under a profiler |
| Serving less only among strong neighbours | See below | Simulated |

## Sparse mixes

[codec-speed.md](../core/codec-speed.md) found that scattered sparse mixes do not speed up decoding. Mixes of one *strip* do, since a strip's own symbols can be left
until its links are known, and then take ten terms each. In ms for each MB, out of the cache, on the Zen 5:

| Kernel | Solving, dense | Strips | Mixing, dense | Strips |
|---|--:|--:|--:|--:|
| gfni512 | 0.56 | 0.57 | 0.40 | 0.26 |
| avx2 | 1.36 | 0.95 | 1.04 | 0.52 |
| ssse3 | 2.68 | 1.75 | 2.12 | 0.98 |

So real weak laptops should gain more than the bed shows. Sent to everyone, they took the waste of the matrix's satellite fleet from 0.45% to 0.67%.
They are now sent only where one end is weak. Casts do without: overlap cannot make up for an unlucky strip, and by a rough count most members would have one in each segment.

## Bursts in a cast

A caster took the groups in turn, one packet each. Simulated, as the mean of ten seeds of last / bound:

| Order | 12 laptops, 40 MB | With runs of 8 losses | 8 laptops, 6 MB |
|---|--:|--:|--:|
| One packet at a time | 1.143 | 1.160 | 1.421 |
| Stay on a group while it is sure to be needed | 1.168 | 1.169 | 1.524 |
| Choose 16 rounds ahead as before, and sort them | 1.142 | 1.176 | 1.419 |
| **The same, with fewer rounds where losses come in runs** | | 1.171 | |

The second probably failed because each report renews a claim's counts, so that it forgot which groups had had their bursts. With runs of losses, bursts still cost about 1%.

## Who serves

A strained peer kept one child. That helps beside strong peers, but where all are weak it left them waiting for the sources. Simulated on `weak`'s
links with 400 MB, at 2 microseconds a datagram and 4 or 7 ms for each MB received. Means of three to five seeds:

| Rule | All just keep up | All are short | Half are short |
|---|--:|--:|--:|
| One child while strained | 1.36 | 1.57 | 1.36 |
| A cap on the upload, steered by idle time | 1.20 | 1.68 | 1.33 |
| Both | 1.29 | 1.79 | 1.32 |
| No rule | 1.12 | 1.50 | 1.46 |
| **One child, but only if most neighbours are not weak** | 1.12 | 1.50 | 1.34 |

We had expected the cap to win, since it gives away only spare time. But each peer's download is the others' spare time, and they starved each other.

## What is left above the roofline

`weak` and `hangar` on the Zen 3, from profiles a little before the end. The floor is the warm one of [processor.md](../app/processor.md), which was taken on the Zen 5.

| Work | Floor | `weak` | `hangar` | What would remove it |
|---|--:|--:|--:|---|
| Kernel: receiving | 0.4 | 1.5 | 1.35 | Longer datagrams, or a device that checks sums |
| Kernel: sending | 0.6 | 1.0 | 0 | The same |
| Kernel: interrupts, and being preempted or throttled | | 1.1 | 1.0 | Nothing in the peer |
| SHA-256, cipher and fingerprint | 0.9 | 2.2 | 1.6 | OpenSSL 3.0 spends 160 of a datagram's 400 ns on the calls themselves. Debian 12 has no BLAKE3 library |
| Mixing and solving | 0.4 | 1.05 | 1.05 | Smaller groups |
| Ranks, and the solver's work on coefficients | 0.15 | 1.4 | 1.0 | Shorter segments |
| Copying, zeroing and allocating | | 0.8 | 0.7 | |
| All other logic | | 1.15 | 0.7 | |
| The store's threads | 0.4 | 1.4 | 1.15 | |

The first four rows and the store come to 7.2 on `weak`, which leaves 0.4 for coding and the protocol. On that machine, 1.30 needs fewer and longer datagrams or a cheaper hash.
On `hangar` the cast goes at the median member's pace, so the slowest overflows its socket and is mended afterwards. On cores that other work
crowded, the median laptop took 1.21 times the bound and the last 3.6. A member that overflows is left short in every segment, which it must log and recall. Dropping whole segments is the next thing to try.

## Tried or weighed, and not kept

| Idea | Result |
|---|---|
| One call for a burst, from the socket to the solver | Not built. The look-ups and calls that it would save are part of about 0.45 ms that each packet's own logic takes, and rate control needs each packet's time. The next two rows also spoke against it |
| Reading 64 datagrams at a time, not 16 | 14.57 and 14.57 on `weak`, side by side |
| Optimising at link time, which joins the small functions | 27.0 and 27.2 on `field`, one run after the other |
| Beats twice as long, and a quarter of the reports | 14.57 and 14.60 on `weak`, side by side, with a little more served |
| Four parents in place of ten | 2% cheaper and 4% later on `field`, and dearer on `weak` |
| AES-128, OCB, or no associated data | 376, 338 and 408 ns a datagram, against 401 |
| Huge pages at any rate | In one guest each took milliseconds to fault in, which cost a download of 64 MB 1.6 ms for each MB |
| Longer symbols | Not built. They would save about a sixth of what goes by the packet, or 1 ms. But a relay can recode only at the length that it received, and saved packets fix it for a segment, so one narrow path would need a second layout throughout |
| Groups of 16+4 | Not built. A group's luck would vary more against its overlap, and [less overlap](../bundle/segment-length.md) doubled a cast's waste |

The first rule for logging bounded only the number of unsaved packets. A stuck piece could then stay unsaved for good, and a power cut cost a one-way
broadcast a whole round. So a piece waits only if it is also about to finish. Pieces under 3 s old wait in any case, so at worst a crash now costs about
eight seconds of packets where it cost four.
