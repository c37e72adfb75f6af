# A peer starved TCP on a short queue (fixed in part)

**Found by** a model auditing the manners of rate control. On a clean link of 20 Mbit/s with a queue of 10 ms, a simulated Reno download kept 2.

**Cause.** The queue overflowed by about 1%. That was judged too little to cut for, but it is enough to hold TCP down. A peer also took TCP for a rival only once TCP had over half of the link.

**Fix.** On a link that loses next to nothing itself, any proven overflow counts. One that overflows again while the peer has under 90% of it has a rival.

| TCP's Mbit/s, simulated, four seeds | 5 ms | 10 ms | 20 ms |
|---|---|---|---|
| Before | 1.6 to 1.9 | 1.9 to 2.3 | 10.5 to 10.9 |
| The first rule alone | 2.7 to 3.5 | 3.4 to 3.7 | 10.7 to 10.9 |
| Both | 2.8 to 3.5 | 8.0 to 9.0 | 10.6 to 10.9 |

**Not shown on real sockets.** In `QUEUE_MS=10 bench/tcp-share`, which adds no delay, Cubic kept 17 Mbit/s before and 15 to 17 after, in three runs each.

**Cost.** None with no TCP. Beside it, the bundle takes 87 s for 48.

**Test.** `tests/system/test_beside_tcp.py`. With 5 ms it is still expected to fail.
