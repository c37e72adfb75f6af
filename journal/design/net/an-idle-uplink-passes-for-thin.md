# A little-used uplink passed for a thin one

`Streams.AreNotTriedOnAPathThatIsSlowAndLossy` failed once [the lull](../app/low-rates.md) was in. One source feeds one laptop at 4 Mbit/s with 66% loss. After 30 s the laptop
had 2% of its bundle, where 18% is usual, and had dialled TCP.

Our first guess was the lull, and it was wrong. The case failed on one seed in seven either way, and the lull only changed which. Nor was TCP the cause: with no streams, 36 seeds were as slow.

## The cause

1. The laptop cuts its rate twice, to learn whether the loss is its own doing. It finds that it is not, and undoes the cuts after about 4 s.
2. Meanwhile the source sends under 50 packets a second and loses over half. It took that for a thin uplink with a hidden queue, although its batches showed 500 kB/s.
3. So the source cut too, from what little it was sending, and took 15 s or more to grow back. To the laptop, that trickle looked like a policer's.

Now an uplink counts as thin only if the spacing of its batches does not show more.

| Simulated, seeds 1 to 300 | Mean share after 30 s | A tenth or less | Dialled TCP |
|---|--:|--:|--:|
| Before, no lull | 0.148 | 41 | 37 |
| Before, lull | 0.147 | 43 | 36 |
| After, no lull | 0.177 | 1 | 2 |
| After, lull | 0.177 | 2 | 2 |

The matrix's cases with thin links, policers and heavy loss stay within their baselines.

## Left

The few seeds that still fail were not traced. A thin uplink whose shaper lets whole batches pass at once could now look wide. Only the matrix's `fleet/policer` was run for that.
