# How long a segment should be

**The problem.** A cast sends each segment until its unluckiest member has it. With K packets in a segment and 30% loss, that
costs about z x sqrt(0.3 / K) more than the mean, where z is 2.2 for 40 members and 3.2 for 1,000. Segments of 4 to 8 groups
therefore waste 7 to 15%, and promise 5 leaves only 5% above the loss itself.

**Options.** All figures are simulated, one seed each, as the last peer's time over the bound. `kestrel-sim --set
geometry.segment_groups=N` gives them.

| Groups in a segment | 6 | 16 or 20 | 32 or 45 |
|---|--:|--:|--:|
| 20 laptops on a channel of 15 Mbit/s, 30% loss, 48 MB (6, 20, 45) | 1.16 | 1.12 | 1.12 |
| Useless packets there | 7.4% | 3.9% | 2.9% |
| 61 laptops on links of their own, 48 MB (6, 16, 32) | 1.16 | 1.20 | 1.19 |
| 29 laptops on satellite links, 48 MB | 1.32 | 1.29 | 1.30 |
| 75 laptops and one thin source, 24 MB | 1.44 | 1.41 | 1.50 |
| Two teams, each with a box that casts, 48 MB | 1.39 | 1.26 | 1.35 |

Unicast does about as well with 80 segments as with 200, and worse with 20. A box casts only whole segments, so its last ones
make a tail. Decoding slows as a segment grows (`kestrel-codec-bench speed`, GFNI, on a busy machine):

| Groups | 4 | 12 | 20 | 32 | 45 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| MB/s | 2,855 | 1,776 | 1,728 | 1,377 | 1,288 | 817 |
| Memory over the segment's bytes | 1.19 | 1.17 | 1.18 | 1.14 | 1.18 | 1.17 |

A repair that sums mixes of several segments would waste less with short ones. It was not built, since every packet is to be a mix of one group.

**Choice.** The target is a 64th of the bundle, from 4 groups up to 45, so that the longest cut has 64. From 20 groups to 45,
decoding costs 0.2 ms more for each MB. The limit on open segments is in bytes, and is unchanged. A bundle that is already
published keeps its target, since a new one would move every cut.

**What that cost unicast.** The table above stopped at 48 MB, and hid a loss at 128 MB, where a 64th is 45 groups. Simulated, two fresh seeds each:

| Groups | `field` | `radio` |
|---|---|---|
| 45, as in 8caae8a | 1.157, 1.135 | 1.106, 1.113 |
| **27** | 1.111, 1.106 | 1.116, 1.117 |

So segments now stay at 27 groups until there are 128 of them, and only then grow on to 45. With 256, a one-way broadcast of a few hundred MB failed its test, at 1.30 times the bound.

**Not measured.** An update reuses chunks or applies a patch, so its new bytes should not depend on the length, though each changed
segment's list of chunks is longer. Packing shortens what is cast, and the target does not allow for that.

## What overlap gains on a channel

The same 20 laptops, with 20 groups in a segment:

| Layout | Last / bound | Useless packets |
|---|--:|--:|
| Disjoint groups of 32 | 1.31 | 17.2% |
| Disjoint groups of 40, which cost as much to mix | 1.27 | 15.2% |
| Grid 32+4 | 1.18 | 8.1% |
| Head to toe 32+8 | 1.16 | 6.7% |
| **Grid 32+8** | **1.12** | **3.9%** |

With feedback from one receiver, overlap saves only round trips. On a channel it saves bytes: each member is short in different groups,
and only overlap lets one repair serve them all. The run without loss took 28.2 s, so promise 5 is 1.46 with the grid and would be 1.69 with disjoint groups of 32.
