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

## After the fixes to allowances, caps, the switch and the verdict

The same bed and method, with 543a823b. A star marks a run that the bed called invalid, since its switch fell behind.

| Scenario | Median peer at b96d476, s | At 543a823b, s | Last over the bound at b96d476 | At 543a823b |
|---|---|---|---|---|
| `radio` | 42.0, 42.2, 42.1 | 42.0, 42.4, 42.1 | 1.14, 1.11, 1.14 | 1.12, 1.12, 1.11 |
| `radio loss=0` | | 28.9, 28.8, 28.9 | | 1.09, 1.09, 1.09 |
| `field` | 42.2*, 40.6, 40.9* | 40.5*, 41.1*, 40.5 | 1.16*, 1.19, 1.17* | 1.17*, 1.16*, 1.16 |
| `mesh` | 40.8, 40.7, 40.1 | 39.8, 40.1, 39.6 | 1.19, 1.17, 1.16 | 1.16, 1.15, 1.24 |
| `mesh loss=0` | | 37.1, 32.7, 34.9 | | 1.42, 1.29, 1.38 |

They show no cost, but for one slower last peer on `mesh`. Promise 5 is at 1.46, 1.47 and 1.46 on `radio`, and at 1.07, 1.23 and 1.13 on `mesh`.
That is so low because `mesh` is far from its bound with no loss. We did not run b96d476 that way, so we do not know whether that is new.

## At the end of the fixes

With 07047052, three times each in turn, by the bed's `survey`, which runs some scenarios side by side.

| Scenario | Median peer at b96d476, s | At 07047052, s | Last over the bound at b96d476 | At 07047052 |
|---|---|---|---|---|
| `radio` | 42.6, 42.3, 43.4 | 42.7, 42.2, 43.2 | 1.12, 1.12, 1.15 | 1.13, 1.11, 1.14 |
| `field` | 42.3, 41.9, 44.1 | 42.8, 40.8, 45.1 | 1.17, 1.19, 1.21 | 1.21, 1.16, 1.24 |
| `mesh` | 39.6, 41.8, 39.7 | 40.4, 39.3, 40.2 | 1.16, 1.19, 1.18 | 1.20, 1.22, 1.19 |

The last peer on `mesh` is about 2% later. The other ranges overlap. No run without loss was made, so these say nothing of promise 5.
