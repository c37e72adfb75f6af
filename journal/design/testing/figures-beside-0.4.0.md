# Figures beside 0.4.0

Nobody had timed the work on the limits on idle cores, so it might have cost speed. Two series ran alternately with release 0.4.0 (ea5b9df9), each on a fresh virtual machine with 32 AMD EPYC cores.
The commands were [as before](figures-of-0.5.0.md), with cases side by side on separate cores and one disk. Every run was `ok`, and the cores waited for their host for 2 to 11 s in a round.

- `hangar` lost up to 9% in two pairs, and `valley` up to 7%. `satellite` lost up to 4% in the first series and gained as much in the second, and `blackout` lost 2 to 6%.
- `gigabit` once took 2.08 times the bound, and `mesh` once 1.40. Neither is traced. `gigabit` writes 1 GB to the disk that `hub` shares.
- Most runs with no loss took 33 to 37 s, where 29 s is possible. So most of the ratios for promise 5 flatter it. Those of seed 9211, where the runs with no loss were fast, are the ones to believe.
- The fixes after 9e73a9a3, of broadcasts, streams, relays and tight disks, were timed only by the simulator's matrix.

Times are in seconds, processor time in ms for each MB, and memory in MB.

| Case | Program | Seed | Last | Over bound | Median | Processor | Memory |
|---|---|--:|--:|--:|--:|--:|--:|
| `blackout` | 0.4.0 | 9211 | 49.61 | 1.86 | 34.49 | 29.0 | 55 |
| `blackout` | 9e73a9a3 | 9211 | 52.83 | 1.98 | 35.7 | 31.0 | 59 |
| `blackout` | 0.4.0 | 9212 | 46.85 | 1.76 | 35.6 | 25.0 | 52 |
| `blackout` | 9e73a9a3 | 9212 | 47.82 | 1.79 | 35.03 | 26.75 | 54 |
| `blackout` | 0.4.0 | 9213 | 49.35 | 1.85 | 34.53 | 27.0 | 52 |
| `blackout` | 9e73a9a3 | 9213 | 52.11 | 1.95 | 34.62 | 31.25 | 60 |
| `camps` | 0.4.0 | 9201 | 43.03 | 1.20 | 41.96 | 21.09 | 60 |
| `camps` | 42824e04 | 9201 | 42.74 | 1.19 | 41.49 | 24.84 | 61 |
| `camps` | 0.4.0 | 9202 | 45.88 | 1.28 | 41.75 | 23.44 | 59 |
| `camps` | 42824e04 | 9202 | 43.27 | 1.20 | 41.56 | 23.91 | 63 |
| `camps` | 0.4.0 | 9203 | 43.67 | 1.22 | 42.0 | 24.22 | 64 |
| `camps` | 42824e04 | 9203 | 42.03 | 1.17 | 41.66 | 22.5 | 63 |
| `errata` | 0.4.0 | 9211 | 48.67 | 2.49 | 47.08 | 260.77 | 36 |
| `errata` | 9e73a9a3 | 9211 | 38.98 | 2.00 | 38.71 | 198.46 | 40 |
| `errata` | 0.4.0 | 9212 | 54.41 | 2.79 | 51.05 | 279.23 | 36 |
| `errata` | 9e73a9a3 | 9212 | 38.88 | 1.99 | 35.22 | 198.46 | 39 |
| `errata` | 0.4.0 | 9213 | 50.59 | 2.59 | 49.45 | 251.54 | 38 |
| `errata` | 9e73a9a3 | 9213 | 41.34 | 2.12 | 40.92 | 260.77 | 40 |
| `field` | 0.4.0 | 9201 | 46.99 | 1.28 | 46.92 | 23.36 | 91 |
| `field` | 42824e04 | 9201 | 43.71 | 1.20 | 43.28 | 23.59 | 96 |
| `field` | 0.4.0 | 9202 | 48.71 | 1.33 | 48.3 | 23.44 | 94 |
| `field` | 42824e04 | 9202 | 42.46 | 1.16 | 40.63 | 22.11 | 99 |
| `field` | 0.4.0 | 9203 | 47.11 | 1.29 | 47.06 | 22.19 | 93 |
| `field` | 42824e04 | 9203 | 43.78 | 1.20 | 42.21 | 22.58 | 95 |
| `field` | 0.4.0 | 9211 | 42.6 | 1.16 | 40.64 | 23.59 | 96 |
| `field` | 9e73a9a3 | 9211 | 43.43 | 1.19 | 41.67 | 20.86 | 98 |
| `field` | 0.4.0 | 9212 | 44.07 | 1.21 | 43.64 | 21.09 | 96 |
| `field` | 9e73a9a3 | 9212 | 42.38 | 1.16 | 40.96 | 21.09 | 96 |
| `field` | 0.4.0 | 9213 | 47.6 | 1.30 | 45.42 | 21.56 | 98 |
| `field` | 9e73a9a3 | 9213 | 43.53 | 1.19 | 41.53 | 22.97 | 94 |
| `field,loss=0` | 0.4.0 | 9211 | 38.59 | 1.51 | 36.88 | 17.34 | 91 |
| `field,loss=0` | 9e73a9a3 | 9211 | 30.81 | 1.20 | 28.98 | 17.5 | 90 |
| `field,loss=0` | 0.4.0 | 9212 | 33.51 | 1.31 | 33.05 | 17.11 | 93 |
| `field,loss=0` | 9e73a9a3 | 9212 | 35.01 | 1.37 | 34.4 | 17.81 | 94 |
| `field,loss=0` | 0.4.0 | 9213 | 34.98 | 1.37 | 34.45 | 16.95 | 94 |
| `field,loss=0` | 9e73a9a3 | 9213 | 36.45 | 1.42 | 34.66 | 18.12 | 94 |
| `gigabit` | 0.4.0 | 9201 | 17.99 | 1.57 | 17.99 | 4.87 | 126 |
| `gigabit` | 42824e04 | 9201 | 23.73 | 2.08 | 23.73 | 5.01 | 124 |
| `gigabit` | 0.4.0 | 9202 | 20.88 | 1.83 | 20.88 | 4.68 | 135 |
| `gigabit` | 42824e04 | 9202 | 13.29 | 1.16 | 13.29 | 5.1 | 110 |
| `gigabit` | 0.4.0 | 9203 | 18.27 | 1.60 | 18.27 | 4.66 | 138 |
| `gigabit` | 42824e04 | 9203 | 13.61 | 1.19 | 13.61 | 4.59 | 104 |
| `hangar` | 0.4.0 | 9201 | 34.88 | 1.14 | 34.07 | 6.29 | 126 |
| `hangar` | 42824e04 | 9201 | 38.14 | 1.25 | 37.6 | 6.5 | 133 |
| `hangar` | 0.4.0 | 9202 | 35.69 | 1.17 | 35.65 | 5.75 | 101 |
| `hangar` | 42824e04 | 9202 | 37.31 | 1.22 | 33.73 | 6.47 | 128 |
| `hangar` | 0.4.0 | 9203 | 35.36 | 1.16 | 34.09 | 5.96 | 113 |
| `hangar` | 42824e04 | 9203 | 33.44 | 1.10 | 33.36 | 5.44 | 109 |
| `hub` | 0.4.0 | 9201 | 53.4 | 1.18 | 51.7 | 31.5 | 82 |
| `hub` | 42824e04 | 9201 | 53.25 | 1.18 | 52.9 | 35.0 | 84 |
| `hub` | 0.4.0 | 9202 | 54.65 | 1.21 | 53.69 | 31.75 | 84 |
| `hub` | 42824e04 | 9202 | 54.42 | 1.20 | 52.83 | 34.0 | 83 |
| `hub` | 0.4.0 | 9203 | 52.9 | 1.17 | 52.15 | 29.0 | 84 |
| `hub` | 42824e04 | 9203 | 54.03 | 1.19 | 52.04 | 30.75 | 83 |
| `mesh` | 0.4.0 | 9201 | 46.47 | 1.18 | 40.98 | 21.56 | 58 |
| `mesh` | 42824e04 | 9201 | 54.99 | 1.40 | 39.43 | 27.03 | 59 |
| `mesh` | 0.4.0 | 9202 | 47.12 | 1.20 | 40.39 | 25.0 | 56 |
| `mesh` | 42824e04 | 9202 | 45.01 | 1.14 | 39.1 | 23.28 | 59 |
| `mesh` | 0.4.0 | 9203 | 46.19 | 1.17 | 40.82 | 23.28 | 55 |
| `mesh` | 42824e04 | 9203 | 46.06 | 1.17 | 40.67 | 23.91 | 57 |
| `radio` | 0.4.0 | 9201 | 45.62 | 1.20 | 45.51 | 9.45 | 83 |
| `radio` | 42824e04 | 9201 | 43.43 | 1.14 | 43.25 | 8.3 | 80 |
| `radio` | 0.4.0 | 9202 | 47.89 | 1.26 | 47.59 | 8.25 | 82 |
| `radio` | 42824e04 | 9202 | 42.69 | 1.12 | 42.35 | 7.7 | 79 |
| `radio` | 0.4.0 | 9203 | 46.16 | 1.21 | 45.77 | 7.95 | 81 |
| `radio` | 42824e04 | 9203 | 42.6 | 1.12 | 42.35 | 7.85 | 76 |
| `radio` | 0.4.0 | 9211 | 42.39 | 1.11 | 42.15 | 9.15 | 75 |
| `radio` | 9e73a9a3 | 9211 | 42.77 | 1.12 | 42.5 | 7.1 | 74 |
| `radio` | 0.4.0 | 9212 | 43.65 | 1.15 | 43.48 | 7.25 | 79 |
| `radio` | 9e73a9a3 | 9212 | 42.52 | 1.12 | 42.29 | 7.25 | 74 |
| `radio` | 0.4.0 | 9213 | 45.65 | 1.20 | 44.78 | 7.45 | 89 |
| `radio` | 9e73a9a3 | 9213 | 42.48 | 1.11 | 42.25 | 7.75 | 75 |
| `radio,loss=0` | 0.4.0 | 9211 | 36.89 | 1.38 | 36.02 | 6.8 | 77 |
| `radio,loss=0` | 9e73a9a3 | 9211 | 29.08 | 1.09 | 28.82 | 6.6 | 68 |
| `radio,loss=0` | 0.4.0 | 9212 | 32.68 | 1.23 | 32.4 | 6.6 | 80 |
| `radio,loss=0` | 9e73a9a3 | 9212 | 35.1 | 1.32 | 33.24 | 6.8 | 68 |
| `radio,loss=0` | 0.4.0 | 9213 | 33.96 | 1.27 | 33.59 | 6.7 | 94 |
| `radio,loss=0` | 9e73a9a3 | 9213 | 35.06 | 1.31 | 33.37 | 6.95 | 70 |
| `regions` | 0.4.0 | 9201 | 60.25 | 1.53 | 50.22 | 35.62 | 67 |
| `regions` | 42824e04 | 9201 | 49.96 | 1.27 | 43.53 | 31.67 | 66 |
| `regions` | 0.4.0 | 9202 | 58.98 | 1.49 | 44.56 | 39.58 | 66 |
| `regions` | 42824e04 | 9202 | 50.36 | 1.28 | 42.75 | 36.25 | 67 |
| `regions` | 0.4.0 | 9203 | 54.14 | 1.37 | 44.58 | 37.92 | 65 |
| `regions` | 42824e04 | 9203 | 52.44 | 1.33 | 46.52 | 34.17 | 64 |
| `rough` | 0.4.0 | 9201 | 53.21 | 1.15 | 51.15 | 36.09 | 70 |
| `rough` | 42824e04 | 9201 | 53.75 | 1.16 | 50.55 | 46.41 | 75 |
| `rough` | 0.4.0 | 9202 | 54.23 | 1.17 | 52.24 | 41.72 | 71 |
| `rough` | 42824e04 | 9202 | 53.23 | 1.15 | 50.82 | 40.47 | 76 |
| `rough` | 0.4.0 | 9203 | 55.12 | 1.19 | 51.38 | 37.03 | 80 |
| `rough` | 42824e04 | 9203 | 54.57 | 1.18 | 50.34 | 39.22 | 77 |
| `satellite` | 0.4.0 | 9201 | 45.81 | 1.25 | 44.9 | 29.38 | 77 |
| `satellite` | 42824e04 | 9201 | 46.16 | 1.26 | 44.83 | 32.34 | 78 |
| `satellite` | 0.4.0 | 9202 | 46.04 | 1.26 | 44.79 | 28.75 | 80 |
| `satellite` | 42824e04 | 9202 | 47.99 | 1.31 | 44.61 | 31.72 | 78 |
| `satellite` | 0.4.0 | 9203 | 45.66 | 1.25 | 44.32 | 28.12 | 80 |
| `satellite` | 42824e04 | 9203 | 46.98 | 1.28 | 45.97 | 29.53 | 82 |
| `satellite` | 0.4.0 | 9211 | 45.83 | 1.25 | 44.92 | 31.41 | 78 |
| `satellite` | 9e73a9a3 | 9211 | 45.52 | 1.24 | 45.41 | 28.91 | 79 |
| `satellite` | 0.4.0 | 9212 | 46.55 | 1.27 | 46.43 | 28.28 | 75 |
| `satellite` | 9e73a9a3 | 9212 | 46.16 | 1.26 | 44.84 | 29.06 | 78 |
| `satellite` | 0.4.0 | 9213 | 47.82 | 1.31 | 47.54 | 28.59 | 79 |
| `satellite` | 9e73a9a3 | 9213 | 45.87 | 1.25 | 45.35 | 31.56 | 80 |
| `satellite,loss=0` | 0.4.0 | 9211 | 36.84 | 1.44 | 36.71 | 24.38 | 71 |
| `satellite,loss=0` | 9e73a9a3 | 9211 | 34.84 | 1.36 | 33.18 | 24.84 | 73 |
| `satellite,loss=0` | 0.4.0 | 9212 | 37.96 | 1.48 | 34.08 | 22.97 | 75 |
| `satellite,loss=0` | 9e73a9a3 | 9212 | 34.75 | 1.36 | 34.61 | 24.69 | 73 |
| `satellite,loss=0` | 0.4.0 | 9213 | 34.78 | 1.36 | 34.44 | 23.28 | 75 |
| `satellite,loss=0` | 9e73a9a3 | 9213 | 34.98 | 1.37 | 34.88 | 25.31 | 73 |
| `school` | 0.4.0 | 9211 | 40.03 | 1.25 | 39.69 | 27.0 | 43 |
| `school` | 9e73a9a3 | 9211 | 39.28 | 1.23 | 38.92 | 26.67 | 47 |
| `school` | 0.4.0 | 9212 | 41.72 | 1.30 | 41.32 | 27.67 | 42 |
| `school` | 9e73a9a3 | 9212 | 39.49 | 1.23 | 38.88 | 28.67 | 46 |
| `school` | 0.4.0 | 9213 | 39.75 | 1.24 | 39.5 | 26.67 | 42 |
| `school` | 9e73a9a3 | 9213 | 39.85 | 1.25 | 39.57 | 28.33 | 46 |
| `tcp-only` | 0.4.0 | 9211 | 76.4 | 1.59 | 50.76 | 44.17 | 73 |
| `tcp-only` | 9e73a9a3 | 9211 | 77.33 | 1.61 | 51.85 | 44.38 | 78 |
| `tcp-only` | 0.4.0 | 9212 | 78.77 | 1.64 | 51.81 | 41.67 | 76 |
| `tcp-only` | 9e73a9a3 | 9212 | 76.18 | 1.59 | 51.18 | 39.79 | 77 |
| `tcp-only` | 0.4.0 | 9213 | 76.02 | 1.58 | 51.12 | 39.38 | 74 |
| `tcp-only` | 9e73a9a3 | 9213 | 80.76 | 1.68 | 50.86 | 43.54 | 77 |
| `valley` | 0.4.0 | 9201 | 56.64 | 1.32 | 34.2 | 51.67 | 47 |
| `valley` | 42824e04 | 9201 | 60.66 | 1.42 | 27.84 | 62.5 | 47 |
| `valley` | 0.4.0 | 9202 | 61.13 | 1.43 | 34.11 | 52.08 | 47 |
| `valley` | 42824e04 | 9202 | 60.79 | 1.42 | 32.38 | 57.08 | 47 |
| `valley` | 0.4.0 | 9203 | 63.47 | 1.48 | 29.0 | 52.5 | 44 |
| `valley` | 42824e04 | 9203 | 66.39 | 1.55 | 34.08 | 56.67 | 46 |
| `weak` | 0.4.0 | 9201 | 38.88 | 1.28 | 36.19 | 8.75 | 141 |
| `weak` | 42824e04 | 9201 | 40.11 | 1.32 | 38.78 | 9.36 | 140 |
| `weak` | 0.4.0 | 9202 | 39.46 | 1.29 | 38.51 | 9.28 | 139 |
| `weak` | 42824e04 | 9202 | 39.41 | 1.29 | 37.71 | 9.16 | 157 |
| `weak` | 0.4.0 | 9203 | 39.62 | 1.30 | 38.38 | 9.06 | 149 |
| `weak` | 42824e04 | 9203 | 38.62 | 1.27 | 38.48 | 8.81 | 147 |
| `wide` | 0.4.0 | 9211 | 62.61 | 1.37 | 57.23 | 45.62 | 92 |
| `wide` | 9e73a9a3 | 9211 | 61.58 | 1.35 | 58.94 | 46.12 | 100 |
| `wide` | 0.4.0 | 9212 | 61.35 | 1.34 | 57.41 | 44.75 | 93 |
| `wide` | 9e73a9a3 | 9212 | 62.47 | 1.37 | 58.64 | 47.0 | 93 |
| `wide` | 0.4.0 | 9213 | 61.39 | 1.34 | 56.74 | 45.62 | 89 |
| `wide` | 9e73a9a3 | 9213 | 64.88 | 1.42 | 59.26 | 48.62 | 96 |

## Slow cases that the manual listed before

They were seen in earlier builds, and not measured again. The manual keeps the larger ones.

- The first count of 5,000 peers takes about 16 s (simulated with `census-bench`).
- Where lossy links branch and no machine stands at the branch, the last peer can take twice the bound.
- In the simulator, one deeply nested fleet in ten takes twice the bound, and two in a hundred take over four times.
- Dozens of teams that start at once behind one thin link spend 20 s or more on handshakes.
- Behind six lossy hops, a machine whose only contact is the source can take five minutes to connect. Give it a nearer `--peer`.
- A gateway that is often kept from its processor for over 60 ms casts more slowly than it fetches, and its whole camp waits.
- A cast goes at the pace of its median member, so a weak laptop can take three times as long as the rest.
- A router that drops long packets without ICMP delays the start by about ten round trips for each hop.
- Under an access point with dozing phones, a crowd takes up to 1.7 times the bound (simulated).
- A source with 200 thin stations takes about 1.35 times the bound (simulated). To thousands of children of 2 Mbit/s, one process sends under 4 Gbit/s.
- Small files cost far more than large ones on a slow disk. An update of a million files takes a peer about 90 s of processor time and 300 MB of memory.
- Where multicast is slow and stations doze, a cast can settle on twice the beacons' period, and take up to 40% longer.
- A laptop whose processor is far too slow for its cast takes over half as long again as that needs, and can write a tenth of the bundle twice.
- A peer whose first handshake takes over 2 s, or whose pings are lost for a few seconds, uses TCP until UDP answers.
- If a lossy path begins to drop long packets in mid-transfer, that can cost 7 s.
- After a kill in an update on a disk with no hard links, the peer can read half as much again as it needs to.
