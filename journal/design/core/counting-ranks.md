# Counting ranks

**Problem.** A laptop of the `weak` scenario (300 Mbit/s, 30% loss, a fifth of one core) spent 10.7 ms on each MB, where
its link allows 8. Sampled by stage, 0.94 of that was work on coefficients and 0.73 was copies and the heap. All figures are from
a shared Sapphire Rapids guest, with a bundle of 400 MB.

The [exact joint rank](joint-rank.md) repeats for each packet an elimination that the solver then does again, and its
matrices have left the cache by each beat. Yet 99% of that laptop's packets came from complete holders, and so were random.

| Option | ms for each MB | Verdict |
|---|---|---|
| Exact after every packet | 0.6 in the laptop | What we had |
| Exact, in batches | 0.21 to 0.29 warm, and 0.38 on SSSE3 | Kept for pieces that are saved |
| A matching of packets to symbols | 0.04 warm, and 0.16 in the laptop | Chosen |

The matching gives the rank that the pattern of zeros allows. The true rank is lower with a chance of 1 in 256 for each set of
symbols that has exactly its number of mixes, such as a strip of which all ten packets arrived. At 30% loss that was 3 of 200
segments of 12 groups, and 2 of 24 segments of 38. The solver then finds no pivot and stops. The exact rank drops the
useless packet, and the next one finishes the segment.

**Promises.** Progress counts saved packets, so they are verified before they are saved. The hash decides as before.
A sender that repeats itself only makes the decoder verify sooner, and is blamed for nothing that it was not blamed for before.
The simulator's packets without payloads are counted and verified too, so that it pays for the same late discoveries.

**What was left out.** A first prototype kept bit masks for each group, and searched on for the neediest group to relieve. The first
unmatched symbol does as well (0.05% of packets useless in 38 groups), needs half the code, and has no limit of 64 members.

## Copies

| Change | Samples before and after, of about 50,000 |
|---|---|
| Payloads lie in order of arrival, in blocks of 32, and coefficients apart from them. Before, each group had blocks of 8 | The heap: 1,400 to 820 |
| `strip_of` compares words, and reads no cold payload's line | 360 to 140 |
| The solver replaces its targets, so its output need not be cleared, and comes from a bin of recent buffers | `memset` on the loop: 840 to 550 |

Together, one run each: 10.69 to 9.80 ms for each MB, and the last laptop from 1.51 to 1.39 times the bound.
