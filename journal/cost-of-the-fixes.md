# What the fixes since b96d476 cost

Measured on the link bed with real sockets, on 32 idle cores of an AMD EPYC. Each build ran three times, in turn, with each scenario's own seed.
The new build is 5283423. It has the fixes for gateways, casts, room and saved packets, but not the later ones.

| Scenario | Median peer at b96d476, s | At 5283423, s | Last over the bound at b96d476 | At 5283423 |
|---|---|---|---|---|
| `radio` | 42.3, 42.2, 42.0 | 42.3, 42.1, 42.4 | 1.12, 1.11, 1.14 | 1.11, 1.11, 1.12 |
| `radio loss=0` | 28.9, 28.7, 28.7 | 28.9, 28.9, 28.7 | 1.10, 1.08, 1.09 | 1.10, 1.09, 1.09 |
| `field` | 41.1, 40.7, 40.7 | 40.7, 40.6, 40.6 | 1.24, 1.17, 1.16 | 1.17, 1.17, 1.16 |
| `mesh` | 41.1, 40.8, 40.8 | 40.2, 39.8, 39.5 | 1.19, 1.20, 1.18 | 1.18, 1.16, 1.16 |

They show no cost. Promise 5 on `radio` is at 1.46, 1.46 and 1.47. It was not measured over hops.
