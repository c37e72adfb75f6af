# 64 MiB for open segments

A test allows a peer's peak memory to grow by 100 MB from a bundle of 40 MB to one of 400. It failed in one run of five on a busy machine, because the budget for open
and unwritten segments was 96 MiB by itself. In the full-size run, gateways took 279 MB where the goal is 160.

| Budget | The peer's growth, eight runs at once beside other tests | `gigabit`, four runs each, side by side |
|---|---|---|
| 96 MiB | 46 to 124 MB, four of eight over 100 | 1.10 to 1.14 |
| **64 MiB** | 52 to 83 MB in sixteen runs | 1.10 to 1.13 |

Those runs let unfinished segments take half of the budget, as before. With only 32 MiB, a peer was slower to offer each of its saved segments in turn, and a test of that failed.
So they keep their 48 MiB. The effect on a gateway, and on a fast link with a long round trip, was not measured.
