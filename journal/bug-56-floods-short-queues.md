# Bug 56: peers flood short queues and policers, and starve TCP

**Open. Nobody has attempted a fix in this round**, which went to losses and wrong answers first.

**Found by** the simulated matrix, whose baseline had accepted the figures, and by models that ran real peers behind a short
queue and a policer.

**How it shows.** Simulated, as the median of three seeds:

| Link | Result |
|---|---|
| Queues of about a dozen packets | 23% of what is sent overflows |
| A policer | 47% |
| Time slots | 40% |
| Sixteen machines on one radio channel | 48% |
| 20 Mbit/s with a 10 ms queue, beside a TCP download | TCP gets 1.7 Mbit/s. With a 100 ms queue it got 12.5 (one seed) |

The matrix's baseline also has rare seeds on which TCP gets 0.2% of a link with a queue of 20 or 100 ms. They were never traced.

**Likely cause**, from reading alone. A peer takes delay, and not loss, as the sign of a full link, and aims at a queue of 15 ms.
A policer or a shorter queue drops packets without ever showing that delay. TCP backs off at those drops, and the peer takes the room.
See `src/rate/budget.cpp` and `src/rate/loss.cpp`, and [the second rate controller](second-rate-controller.md).

**Tests.** Expected failures in `tests/system/test_open_links.py`. They run the simulator, since real processes show this only on a
quiet machine. The limit of a tenth for drops is the test's own. None covers the rare seeds.
