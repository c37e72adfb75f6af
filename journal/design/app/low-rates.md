# Processor time at low rates

## The problem

A relay spent 40 to 65 ms on each MB at 10 Mbit/s, and 180 at 1 Mbit/s, against about 10 at 300. That drains batteries, and limits how many peers
one test machine can run. The aim was half. **It was about met only where round trips are short.**

Figures are from the link bed, with one source, six relays and 30% loss, on a busy virtual machine. The two sides of a pair ran at the same time.

## Where it goes

At 10 Mbit/s and a round trip of 40 ms, the loop woke 133 times a second, because a beat's rest was at most a quarter of the round trip. With 4 ms
it did not rest at all. The profile was flat, so the wake-ups looked like the whole cost.

| Rule for the rest | 10 Mbit/s, 4 ms | 10 Mbit/s, 40 ms | 1 Mbit/s, 100 ms | Cost elsewhere, in the matrix |
|---|--:|--:|--:|---|
| Before | 59 | 38 | 163 | |
| At least 20 packets' time, within the burst that rate control allows | 33 | 32 | 168 | `one_channel` dropped 26% for 19%, and `thin_source` had a 90th percentile of 1.39 for 1.28 |
| And up to 36 ms, past that burst | | 28 | | Not run. The bed's time rose from 1.14 to 1.18 of the bound |
| And four packets' time up to 50 ms, past that burst | | | 133 | Only 92% of an `--up` of 1 Mbit/s was used |
| Six packets' time, up to 70 ms | | | 130 | Not run. The bed's time rose from 1.29 to 1.59 |

The second row was taken, with limits. The longer rest is at most a five-hundredth of the time that the download still takes, and it is
not for a shared channel. Then `one_channel` drops 23%, and no time in those cases is worse. But a gateway's death then cost its site 1.63 s for
1.49, and 6.3 for 2.3 on the worst of 40 seeds. So it also waits until data flows and the far link's rate is found, which gave 1.46 and 3.6.

| ms/MB | 2a338353 | With that rule, and all other changes to a packet's path |
|---|--:|--:|
| 40 MB at 10 Mbit/s and 4 ms | 58.5, 62.5 | 31.0, 31.8 |
| The same at 40 ms | 38.3, 40.5 | 31.3, 32.3 |
| 4 MB at 1 Mbit/s and 100 ms | 178 | 165 |

Times over the bound differ by at most 0.03 within a pair.

## Why it stops there

The guess was wrong. With 53 wake-ups a second in place of 133, the cost fell by only 15%. After each rest the caches are cold, and each packet
and report then costs several times what it does in a long burst. The shares that are left are:

| Share | |
|--:|---|
| 15% | Taking data: ranks, solving and the hash |
| 14% | The store's thread |
| 11% | Planning and grants, in every beat |
| 11% | Mixing and sealing, one or two packets of a group at a time |
| 10% | The kernel's sending, which on the bed includes delivery to the switch |
| 9% | Reports, in and out |
| 5% each | The kernel's receiving; opening datagrams; sleeping and waking |

No one of them is worth a tenth when halved. Fewer parents and children at low rates would shrink most of them at once, and was not tried.

## Planning less often than beating

At 1 Mbit/s a beat of 24 ms has two packets, and each beat planned, renewed grants and polled every part: over a third of the time. But a flow is reported on only once in 20
to 32 packets. So the upkeep of a long download runs once in 24 packets, or every 100 ms if that is sooner, and the beats between only move packets.

| ms/MB, all at the same time, one run | 5a6e004d | No lull | 32 packets | 64 |
|---|--:|--:|--:|--:|
| 4 MB at 1 Mbit/s | 216 | 181 | 145 | |
| 40 MB at 10 Mbit/s | 40.5 | 31.8 | 30.2 | 28.0 |

The bed's times were within 0.02 of each other. With 64, the matrix's peer beside TCP fell from a share of 0.41 to 0.35, so the rate controller does need its updates. With 24, `slots` and
`thin_source` have the same medians on 60 seeds as without.

With 24 packets, another pair of runs gave 161 against the release's 226 at 1 Mbit/s, and 32.5 against 45.2 at 10. That is 0.71 and 0.72, so **half was missed.** The last laptop took 1.37 and
1.13 times the bound, against 1.27 and 1.15.

Two limits came later, each from a case that got worse:

- **None in a site.** Five laptops with a link each chose a cast in 12 of 14 seeds, probably because their requests ran on into the probe. A limit of three round trips mended that, but
  a camp behind a narrow path then took 1.83 times its bound, where its test allows 1.5. So a peer that has a near neighbour has no lull.
- **It grows with the time that the download has run.** `sites/loner`, which must look for better parents at its start, took 10.14 s for 9.63 as a median of 100 seeds. With this limit it took 9.59.

On 600 seeds of `tail/one_of_two_dies`, one build with the lull had worst delays of 1.9 and 5.3 s, against 0.98 without. After other changes to scheduling the two were alike, at 0.94 and 0.83. That was not traced.

With the second limit the gain is smaller, at least for a download of a minute. These are six peers under `fleet-rig` on a busy machine, with both sides at the same time, twice:

| ms/MB | No lull | Lull |
|---|--:|--:|
| 5 MB at 1 Mbit/s | 184, 198 | 159, 183 |
| 50 MB at 10 Mbit/s | 50.5, 52.9 | 47.8, 51.5 |

**What stands in the way** is the beat itself. A peer wakes 50 times a second to cold caches, and no class takes over 2% of its time. The kernel takes a third, and the store's threads 15%.
Longer beats cost time, as the first table shows.
