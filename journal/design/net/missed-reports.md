# A parent says when it misses reports

**The problem.** A source receives only reports, so a run of 64 losses is seconds of silence. With [the first controller](../../bugs/bug-43-losses-in-runs.md),
such runs took up to 1.65 times as long as no loss, and the promise is 1.5.

**Options.** The first controller reported up to eight times as often for as long as losses clumped, which cost up to 4% of the data. We did not port that.
Instead a data packet has a bit for two missed reports, and the child hurries only then, or when a parent is silent.

Simulated medians of 61 seeds, over the time with no loss, which is the same in every row:

| | 1 Mbit/s, 200 ms: runs of 16 | Of 64 | 4 Mbit/s, 600 ms: runs of 16 | Of 64 |
|---|--:|--:|--:|--:|
| Requests 2 s further ahead, and no haste | 1.481 | 1.518 | 1.514 | 1.576 |
| With haste | 1.455 | 1.467 | 1.432 | 1.483 |
| With haste, and 4 s ahead | 1.452 | 1.469 | 1.421 | 1.463 |

Control traffic rose by at most 0.2% of the data. We took 3 s, since a dead parent is noticed that much later.

The model counts runs in packets, so more reports end one sooner. A real fade lasts a time, and there haste only finds its end sooner.
