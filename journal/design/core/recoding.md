# What overlap and recoding gain in a running swarm

**Problem.** Recoding costs coefficients on the wire and news of unfinished segments, and it spreads wrong data. Overlap
costs a third more arithmetic. Both had to earn that. All figures are simulated unless they say otherwise.

## Layouts, with and without recoding

The last peer's seconds, and useless packets. Means of 12 seeds for `chain.toml`, 3 for `orbit.toml`, 1 for `flat.toml`,
at about 977f302.

| Layout | Chain, recoding | without | Satellite, recoding | without | Flat, recoding | without |
|---|--:|--:|--:|--:|--:|--:|
| Disjoint | 18.7, 3.2% | 27.6, 4.1% | 48.1, 3.9% | 52.8, 3.6% | 41.6, 2.0% | 43.6, 2.0% |
| Head-to-toe | 17.5, 2.0% | 24.2, 1.9% | 45.8, 1.5% | 50.5, 1.4% | 40.8, 0.7% | 42.3, 0.7% |
| Expander | 17.5, 2.1% | 24.2, 1.9% | 45.5, 1.5% | 50.0, 1.4% | 40.9, 0.7% | 42.3, 0.7% |
| Grid | 17.4, 2.1% | 24.1, 1.9% | 45.6, 1.5% | 50.8, 1.4% | 41.0, 0.7% | 43.6, 0.7% |

- **Overlap gains 1 to 7% of the time,** by wasting 1 to 2.4 points fewer packets. Disjoint groups would miss both
  waste targets, the flat one narrowly. The kind of overlap makes no difference that these runs can show. The grid stays
  the default because it is better without feedback ([layouts.md](layouts.md)).
- **Recoding gains 28% on the chain, 10% on satellite links and 3 to 6% on the flat fleet,** where only 4% of packets
  are recoded. We think that the gain there is at the start and the end, when few segments are whole. It costs 0.1 to
  0.2 points of control traffic, and about 0.1 of waste.
- The comparison is with waiting for whole segments. We did not build a relay that forwards packets unchanged.
- The simulator charges no CPU for either.

## Only 38% of the chain's packets were recoded

That is beyond the first relay, and the target was half. We guessed that children simply preferred whole segments. They
did, but that was not the cause. Each hop began 0.95 s after the one before: half a round trip to hear that the parent had
the index, and a whole one to fetch it. By the time a child heard of a segment and asked, the parent had finished it.

| Option (all in c4eb119; 12 seeds) | Last peer | Recoded, beyond the first relay |
|---|--:|--:|
| None | 18.9 s | 38% |
| Take unfinished segments first | 18.9 s | 40% |
| Ask for the index before the parent has it | 19.3 s | 33% |
| Tell of a segment when it is ordered, not at its first packet | 18.0 s | 57% |
| **The last two together** | **17.3 s** | **67%** |
| All three | 17.5 s | 74% |

Taking unfinished segments first raises the share and gains no time. On the satellite fleet it cost 1% and 0.6 points of
waste, so it is gone. Telling ahead everywhere cost 2% there and 5% on a 16 MB flat job, so a peer does it only while it
has one holder to choose from. Through the real binary (`bench/chain`, 3 runs) the last relay took 16.6 to 20.5 s, and 57
to 73% of packets were recoded.

## Thin sources made 42% of packets useless

With 80 peers and three sources of 0.2 Mbit/s, pieces went quiet while they waited for a source. Peers took that for
having no holder left, and probed every neighbour. A piece also waited for a whole holder that was refusing children,
while relays had more of it.

| One seed, bound 76 s | Last peer | Useless |
|---|--:|--:|
| Before | 180 s | 42% |
| Follow a relay if the whole holder is busy | 137 s | 37% |
| Probe only after 3 s in which nothing else came | 212 s | 4.9% |
| **Both** | 152 s | 1.4% |

The first alone is faster here, where airtime is free. We took both, since on a shared channel it is not. This case is
still at twice its bound, and its control traffic is 15% of its data.

## Segment size

The last peer's seconds, by a segment's target size in groups. The default is in bold.

| | 2 | 4 | 6 | 8 | 12 | 20 |
|---|--:|--:|--:|--:|--:|--:|
| Flat, 128 MB | 42.2 | | **41.0** | | 40.3 | 40.6 |
| Satellite, 64 MB | 47.5 | | **45.6** | | 45.4 | 45.2 |
| Sites, 64 MB | | | **43.9** | | 45.9 | |
| Chain, 16 MB | 16.5 | **17.4** | | 17.6 | | 17.2 |
| Chain, without recoding | 22.8 | **24.1** | | 25.4 | | 27.3 |
| Flat, 29 peers, 16 MB | | **6.0** | | 6.2 | 6.3 | |
| Satellite, one source, 16 MB | | **19.0** | | 19.7 | 21.5 | |

Longer segments waste less (0.3% at 20 groups, 1.6% at 2, on the flat fleet), and recoding hides most of their delay. But
small jobs and sites do worse with them, so the defaults stay.

## Over many hops

`bench/hops 11-15 --set bundle.mb=64`: means of five fresh seeds. Each hop has 20 Mbit/s and loses 30%. With round trips of 600 ms:

| last peer / bound, by hops         | 1    | 2    | 4    | 6    | 8    | 12   |
| ---------------------------------- | ---- | ---- | ---- | ---- | ---- | ---- |
| whole segments, disjoint groups    | 1.19 | 1.35 | 1.66 | 1.92 | 2.22 | 2.79 |
| whole segments, overlapping groups | 1.12 | 1.26 | 1.50 | 1.73 | 1.98 | 2.41 |
| recoding, disjoint groups          | 1.19 | 1.23 | 1.29 | 1.36 | 1.43 | 1.55 |
| recoding, overlapping groups       | 1.12 | 1.18 | 1.23 | 1.29 | 1.35 | 1.49 |

With round trips of 16 ms:

| last peer / bound, by hops         | 1    | 2    | 4    | 6    | 8    | 12   |
| ---------------------------------- | ---- | ---- | ---- | ---- | ---- | ---- |
| whole segments, disjoint groups    | 1.09 | 1.13 | 1.21 | 1.29 | 1.37 | 1.51 |
| whole segments, overlapping groups | 1.07 | 1.11 | 1.19 | 1.26 | 1.34 | 1.48 |
| recoding, disjoint groups          | 1.09 | 1.11 | 1.12 | 1.13 | 1.13 | 1.14 |
| recoding, overlapping groups       | 1.07 | 1.09 | 1.12 | 1.13 | 1.14 | 1.15 |

- **Recoding sets what each further hop costs:** 1.2 s against 4.3 by satellite, and 0.3 s against 1.4 by radio. Over one hop it gains nothing.
- **Overlap gains about the same at any depth:** 4 to 6% by satellite, where each round of topping up is dear. At 16 ms it gains
  2% over one or two hops, and beyond that nothing that these runs show. We had expected its gain to add up hop by hop. It
  does only without recoding, where each hop must wait for its own last packets.
