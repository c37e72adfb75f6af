# What receiving costs, and how far each stage is from its floor

**Aims.** `weak` within 1.18 times its bound, and half of 5a6e004d's processor time for each MB at 300 Mbit/s and 30% loss. **The second was missed.**
All figures are from four cores of a busy Sapphire Rapids guest, and they include the new symbol size, ciphers and sending path.

| One pair of runs each | 5a6e004d | Now | Ratio |
|---|--:|--:|--:|
| `weak`, 800 MB, in turn: last over the bound | 1.47 | 1.14 | |
| Its ms for each MB | 10.8 | 8.0 | 0.74 |
| A receiver's ms for each MB, both at once | 7.6 | 5.5 | 0.72 |
| A relay's | 10.4 | 7.9 | 0.75 |
| A receiver's, on SSSE3 with AES but no SHA instructions | 11.2 | 7.2 | 0.64 |
| A relay's, likewise | 15.0 | 10.0 | 0.66 |

`weak` has no margin. When other work raised a MB's cost to 8.7 ms, nearly the same program took 1.31 and 1.32. In these runs the laptops'
control group had the weight of a process at nice -15, so that other work did not take their fifth of a core.

## Stages

In ms for each MB, from one sampled run of each role. The floors are the early study's, for a relay with warm caches on Zen 3, so they are only a guide here.

| Stage | Receiver | Relay | Floor | What is in the way |
|---|--:|--:|--:|---|
| Hash | 0.94 | 0.92 | 0.24 | The floor is BLAKE3's, which needs a new head |
| Cipher and fingerprints | 0.79 | 1.26 | 0.35 | A call for each datagram, and two passes of fingerprints |
| Mixing and solving | 0.47 | 0.95 | 1.0 | At its floor |
| Coefficients | 0.31 | 0.68 | 0.02 | Mostly the solver, with its wait for cold payloads. Recoded packets need the exact rank |
| Copies, heap and faults | 0.61 | 0.84 | 0.1 | Each packet is kept once, and a read-back is copied out of its aligned buffer (0.16) |
| Other logic | 0.83 | 1.47 | | Spread over dozens of functions |
| Kernel: receiving | 0.80 | 0.80 | 0.57 | The bed's device has no offload |
| Kernel: sending | 0.05 | 1.01 | 0.13 | Likewise |
| Kernel: files | 0.52 | 0.55 | 0.2 | The page cache clears each page and then copies into it |

## Smaller steps

| Step | Result |
|---|---|
| A bit mask of each group's unmatched symbols, tested as soon as the search meets a kind of mix | Counting: 0.045 to 0.011 ms for each MB, warm |
| Bands of nearly equal height in the kernels, in place of 8, 4, 2 and 1 rows | Encoding 5 to 20% faster. Solving was within the noise |
| Tiles of 5 rows on SSSE3 and AVX2, and of 12 by 2 registers on AVX-512 | No better, and worse on AVX-512. Not kept |
| Four parents in place of ten, for longer bursts | No less work. Not kept |
| Decrypting into place | Not built. It would save only a copy whose cost is the cold destination |
| One look-up for a train of packets | Not built. The chain of calls takes about 0.6, but its hottest instructions wait on earlier stores and cold lines. We estimate a gain of 0.2 |

**Fewer pieces are opened as the disk falls behind.** New pieces used to stop only once 32 MiB waited for the disk. In one run of 20 on a fast link, 87 MB were then ahead of it. What waits
now counts three times against the budget, which replaces that special case. The worst of 60 runs has 38 MB.
