# Bug 56: peers flood short queues and policers, and starve TCP

**Open.** A fix for policers was tried and failed. None was tried for short queues, time slots, shared channels or TCP.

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
See `src/rate/budget.cpp` and `src/rate/loss.cpp`, and [the second rate controller](../design/net/second-rate-controller.md).

**Tried and failed: a ceiling at the receiver.** Under heavy loss with no queue, it lowered the intake's rate, and kept it there if
as much arrived as before. The matrix's policer drops 47% without it, and takes 1.13 times the bound.

| Ceiling | Matrix's policer | A real policer of 2 Mbit/s, 600 ms away |
|---|---|---|
| Lowered in steps of 1.2 until less arrives, and probed upwards | 32% dropped, 1.18 times the bound | 11.7 times the bundle sent; 1.0 times the link after 10 s |
| Held at 1.5 times what arrives | 26%, 1.21 | |
| Held at 1.7 times, and only once two packets in three are lost | 32%, 1.12 | 12.5 times; 1.7 times the link |

The first two are too slow. The last took `fleet/heavy_loss` from 30 to 44 times the bound at the 90th percentile. None cures the real
case, where 13.8 times the bundle was once seen: 65 MB of it come in the first 10 s. The first train probably passes within the policer's
burst and reads the wire's speed, so a cure must also distrust that train. Policed uplinks need the same in the outlet.

**Tests.** Expected failures in `tests/system/test_open_links.py`. They run the simulator, since real processes show this only on a
quiet machine. The limit of a tenth for drops is the test's own. None covers the rare seeds.
