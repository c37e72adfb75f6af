# Figures of 0.4.0 beside other tools

The goal is twice the speed of any other tool, but none had been run alternately with Kestrel, and Syncthing had not been on the link bed. The manual's figures were of four different releases.
These runs replace them. All were on idle virtual machines with 32 AMD EPYC cores and no GFNI, a fresh one for each section, with no warm-up and with seeds that nothing was tuned on.

## What they show

- Against release 0.3.1, 8bf87295 was faster in every run on `weak`, `hangar`, `gigabit`, `wide` and `school`. On `hub` it finished twice, and once left one station unfinished at 65 s.
- **It was slower in every pair on `errata`, `regions`, `satellite`, `mesh` and `radio`,** the last by under 1%. So was the median peer on `field`. None of that was traced.
  `errata` and `regions` looked faster than the release in `figures-of-0.4.0.md`, which used one seed and gave `regions` too few cores.
- **Promise 5 was missed once:** on `field` with seed 811, the median peer took 43.84 s against 28.69, or 1.53 times as long.
  With the peers' files in memory, that seed took 41.19 s, and the other two gained 1.1 and 0.4 s. So the shared disk may be the cause, but release 0.3.1 took 40.6 to 41.3 s on it.
- Kestrel is only 1.5 times as fast as libtorrent on `field`, and as NORM on `radio`. Both take about 1.73 times the bound, so no tool can be twice as fast there.
  The manual had 2.35 for libtorrent. Reopening its connections, which restarts BBR, had been tried only on other cases.
- A wrong guess: a94d0443 took 1.53 on `radio` with no loss, and the disk was suspected. 8bf87295 took 1.09 three times on the disk, and 1.11 to 1.16 in memory. The slow run was in a round whose cores waited for their host.
- Processor time for each MB on `weak` is 0.73 of the release's, for a goal of 0.5. On `tcp-only`, a camp took up to 1.35 copies, for a goal of 1.25, and 18 to 19% of bytes were dropped.

## Against release 0.3.1: every run

Each case was `taskset -c CORES linkbed/run linkbed/scenarios/CASE.toml --bin build/kestrel --set seed=SEED --json`, and `gigabit` had `--set bundle.mb=1000`. A case began when enough cores were free for it alone.
All shared one disk and the caches. The bed reported no overload and no failure. The cores waited for their host for 12, 5 and 11 s in the release's rounds, and for 4, 60 and 4 s in the others.
The release may have been short of cores on `camps` and `regions`. The later fixes to casts (1834c883) and to rates (2c45d870) are not in these runs.

| Cores | Cases |
|--:|---|
| 2 | `errata`, `tcp-only` |
| 3 | `mesh`, `rough`, `valley` |
| 4 or 5 | `satellite`, `school`, `blackout` |
| 6 | `gigabit`, `camps`, `regions` |
| 12 to 15 | `weak`, `hangar`, `radio`, `hub`, `field`, `wide` |

Times are in seconds. Processor time is the median peer's, in ms for each MB. Memory is the largest peer's peak, in MB. Busy is the share of the case's cores. A dash is a peer that had not finished.

| Case | Program | Seed | Bound | Last | Over bound | Median | Processor | Memory | Busy, % | Dropped, % | Notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `blackout` | 0.3.1 | 811 | 26.67 | 48.59 | 1.82 | 34.26 | 32.0 | 56 | 54 | 3 |  |
| `blackout` | 0.3.1 | 812 | 26.67 | 51.39 | 1.93 | 33.98 | 32.2 | 57 | 51 | 3 |  |
| `blackout` | 0.3.1 | 813 | 26.67 | 52.18 | 1.96 | 37.30 | 36.2 | 56 | 58 | 3 |  |
| `blackout` | 8bf87295 | 811 | 26.67 | 49.48 | 1.86 | 36.17 | 26.8 | 53 | 45 | 3 |  |
| `blackout` | 8bf87295 | 812 | 26.67 | 51.55 | 1.93 | 35.52 | 30.2 | 53 | 50 | 2 |  |
| `blackout` | 8bf87295 | 813 | 26.67 | 49.39 | 1.85 | 35.85 | 26.5 | 54 | 44 | 2 |  |
| `camps` | 0.3.1 | 811 | 35.93 | 44.89 | 1.25 | 43.87 | 39.5 | 54 | 92 | 0 |  |
| `camps` | 0.3.1 | 812 | 35.93 | 44.97 | 1.25 | 43.66 | 38.8 | 58 | 90 | 0 |  |
| `camps` | 0.3.1 | 813 | 35.93 | 44.69 | 1.24 | 43.70 | 38.3 | 57 | 90 | 0 |  |
| `camps` | 8bf87295 | 811 | 35.93 | 42.81 | 1.19 | 41.61 | 21.2 | 58 | 66 | 0 |  |
| `camps` | 8bf87295 | 812 | 35.93 | 43.31 | 1.21 | 42.97 | 23.9 | 58 | 71 | 0 |  |
| `camps` | 8bf87295 | 813 | 35.93 | 46.09 | 1.28 | 44.17 | 23.1 | 57 | 63 | 0 |  |
| `errata` | 0.3.1 | 811 | 19.53 | 38.22 | 1.96 | 35.62 | 267.7 | 31 | 38 | 2 |  |
| `errata` | 0.3.1 | 812 | 19.53 | 43.72 | 2.24 | 39.83 | 235.4 | 31 | 30 | 1 |  |
| `errata` | 0.3.1 | 813 | 19.53 | 60.33 | 3.09 | 58.78 | 362.3 | 30 | 31 | 10 |  |
| `errata` | 8bf87295 | 811 | 19.53 | 63.67 | 3.26 | 63.39 | 348.5 | 36 | 30 | 1 |  |
| `errata` | 8bf87295 | 812 | 19.53 | 48.30 | 2.47 | 45.88 | 323.1 | 38 | 38 | 1 |  |
| `errata` | 8bf87295 | 813 | 19.53 | 64.74 | 3.31 | 64.00 | 401.5 | 36 | 33 | 2 |  |
| `field` | 0.3.1 | 811 | 36.57 | 41.65 | 1.14 | 41.31 | 23.4 | 91 | 53 | 0 |  |
| `field` | 0.3.1 | 812 | 36.57 | 44.07 | 1.21 | 40.61 | 23.3 | 94 | 52 | 0 |  |
| `field` | 0.3.1 | 813 | 36.57 | 42.38 | 1.16 | 40.83 | 25.2 | 89 | 58 | 0 |  |
| `field` | 8bf87295 | 811 | 36.57 | 44.15 | 1.21 | 43.84 | 22.6 | 95 | 49 | 1 |  |
| `field` | 8bf87295 | 812 | 36.57 | 42.81 | 1.17 | 42.19 | 23.8 | 98 | 54 | 1 |  |
| `field` | 8bf87295 | 813 | 36.57 | 42.78 | 1.17 | 42.37 | 21.6 | 97 | 48 | 0 |  |
| `field` | 8bf87295, files in memory | 811 | 36.57 | 42.29 | 1.16 | 41.19 | 20.3 | 90 | 46 | 0 |  |
| `field` | 8bf87295, files in memory | 812 | 36.57 | 42.63 | 1.17 | 41.13 | 20.6 | 94 | 46 | 0 |  |
| `field` | 8bf87295, files in memory | 813 | 36.57 | 42.19 | 1.15 | 42.02 | 21.6 | 96 | 48 | 0 |  |
| `field`, no loss | 8bf87295 | 811 | 25.60 | 30.49 | 1.19 | 28.69 | 17.5 | 93 | 53 | 0 |  |
| `field`, no loss | 8bf87295 | 812 | 25.60 | 30.62 | 1.20 | 28.92 | 17.8 | 92 | 54 | 0 |  |
| `field`, no loss | 8bf87295 | 813 | 25.60 | 30.52 | 1.19 | 28.85 | 16.4 | 90 | 52 | 0 |  |
| `gigabit` | 0.3.1 | 811 | 11.43 | 50.79 | 4.44 | 50.79 | 9.3 | 95 | 10 | 0 |  |
| `gigabit` | 0.3.1 | 812 | 11.43 | 50.91 | 4.45 | 50.91 | 7.7 | 94 | 9 | 0 |  |
| `gigabit` | 0.3.1 | 813 | 11.43 | 50.81 | 4.45 | 50.81 | 7.6 | 92 | 9 | 0 |  |
| `gigabit` | 8bf87295 | 811 | 11.43 | 13.08 | 1.14 | 13.08 | 4.4 | 105 | 21 | 0 |  |
| `gigabit` | 8bf87295 | 812 | 11.43 | 13.45 | 1.18 | 13.45 | 4.6 | 99 | 21 | 0 |  |
| `gigabit` | 8bf87295 | 813 | 11.43 | 15.27 | 1.34 | 15.27 | 4.9 | 107 | 20 | 0 |  |
| `hangar` | 0.3.1 | 811 | 30.48 | 61.15 | 2.01 | 51.84 | 12.2 | 193 | 32 | 0 |  |
| `hangar` | 0.3.1 | 812 | 30.48 | 56.46 | 1.85 | 45.91 | 10.6 | 193 | 31 | 0 |  |
| `hangar` | 0.3.1 | 813 | 30.48 | 60.64 | 1.99 | 42.25 | 10.3 | 191 | 29 | 1 |  |
| `hangar` | 8bf87295 | 811 | 30.48 | 33.62 | 1.10 | 33.43 | 5.6 | 88 | 28 | 0 |  |
| `hangar` | 8bf87295 | 812 | 30.48 | 35.96 | 1.18 | 33.81 | 6.2 | 113 | 30 | 0 |  |
| `hangar` | 8bf87295 | 813 | 30.48 | 36.17 | 1.19 | 35.07 | 5.6 | 90 | 27 | 0 |  |
| `hub` | 0.3.1 | 811 | 45.28 | - | - | 52.82 | 37.2 | 53 | 37 | 2 | stopped at 65 s with 65.9% delivered and 52 unfinished |
| `hub` | 0.3.1 | 812 | 45.28 | - | - | 54.53 | 37.5 | 55 | 37 | 2 | stopped at 65 s with 69.1% delivered and 50 unfinished |
| `hub` | 0.3.1 | 813 | 45.28 | - | - | - | 41.2 | 53 | 41 | 2 | stopped at 65 s with 65.1% delivered and 65 unfinished |
| `hub` | 8bf87295 | 811 | 45.28 | - | - | 50.41 | 35.2 | 54 | 40 | 2 | stopped at 65 s with 100.0% delivered and 1 unfinished |
| `hub` | 8bf87295 | 812 | 45.28 | 53.34 | 1.18 | 51.93 | 34.8 | 50 | 50 | 2 |  |
| `hub` | 8bf87295 | 813 | 45.28 | 53.97 | 1.19 | 52.09 | 32.5 | 51 | 45 | 1 |  |
| `mesh` | 0.3.1 | 811 | 39.38 | 45.57 | 1.16 | 39.64 | 39.5 | 54 | 66 | 0 |  |
| `mesh` | 0.3.1 | 812 | 39.38 | 45.35 | 1.15 | 39.93 | 41.4 | 49 | 67 | 0 |  |
| `mesh` | 0.3.1 | 813 | 39.38 | 47.31 | 1.20 | 39.45 | 38.3 | 51 | 62 | 0 |  |
| `mesh` | 8bf87295 | 811 | 39.38 | 46.52 | 1.18 | 40.20 | 22.0 | 55 | 38 | 0 |  |
| `mesh` | 8bf87295 | 812 | 39.38 | 46.72 | 1.19 | 40.64 | 23.1 | 59 | 41 | 0 |  |
| `mesh` | 8bf87295 | 813 | 39.38 | 48.87 | 1.24 | 40.40 | 23.8 | 54 | 40 | 0 |  |
| `radio` | 0.3.1 | 811 | 38.10 | 42.46 | 1.11 | 42.22 | 9.8 | 66 | 31 | 0 |  |
| `radio` | 0.3.1 | 812 | 38.10 | 42.34 | 1.11 | 42.15 | 10.8 | 66 | 35 | 0 |  |
| `radio` | 0.3.1 | 813 | 38.10 | 42.44 | 1.11 | 42.20 | 10.4 | 68 | 34 | 0 |  |
| `radio` | 8bf87295 | 811 | 38.10 | 42.78 | 1.12 | 42.62 | 7.5 | 71 | 27 | 0 |  |
| `radio` | 8bf87295 | 812 | 38.10 | 42.66 | 1.12 | 42.37 | 8.6 | 76 | 31 | 0 |  |
| `radio` | 8bf87295 | 813 | 38.10 | 42.68 | 1.12 | 42.38 | 7.8 | 70 | 28 | 0 |  |
| `radio`, no loss | 0.3.1 | 811 | 26.67 | 28.92 | 1.08 | 28.75 | 8.9 | 66 | 37 | 0 |  |
| `radio`, no loss | 0.3.1 | 812 | 26.67 | 29.09 | 1.09 | 28.81 | 10.2 | 66 | 41 | 0 |  |
| `radio`, no loss | 0.3.1 | 813 | 26.67 | 28.82 | 1.08 | 28.71 | 9.9 | 69 | 40 | 0 |  |
| `radio`, no loss | 8bf87295 | 811 | 26.67 | 29.14 | 1.09 | 28.75 | 7.2 | 73 | 33 | 0 |  |
| `radio`, no loss | 8bf87295 | 812 | 26.67 | 29.07 | 1.09 | 28.80 | 7.5 | 71 | 35 | 0 |  |
| `radio`, no loss | 8bf87295 | 813 | 26.67 | 29.05 | 1.09 | 28.82 | 6.7 | 70 | 30 | 0 |  |
| `radio`, no loss | 8bf87295, files in memory | 811 | 26.67 | 29.68 | 1.11 | 29.42 | 7.7 | 68 | 32 | 0 |  |
| `radio`, no loss | 8bf87295, files in memory | 812 | 26.67 | 30.98 | 1.16 | 29.77 | 7.7 | 68 | 32 | 0 |  |
| `radio`, no loss | 8bf87295, files in memory | 813 | 26.67 | 30.04 | 1.13 | 29.63 | 7.8 | 72 | 33 | 1 |  |
| `regions` | 0.3.1 | 811 | 39.47 | 51.65 | 1.31 | 46.01 | 60.6 | 65 | 80 | 1 |  |
| `regions` | 0.3.1 | 812 | 39.47 | 52.47 | 1.33 | 45.20 | 61.0 | 76 | 78 | 1 |  |
| `regions` | 0.3.1 | 813 | 39.47 | 49.09 | 1.24 | 44.91 | 57.7 | 82 | 82 | 1 |  |
| `regions` | 8bf87295 | 811 | 39.47 | 54.48 | 1.38 | 42.92 | 34.2 | 70 | 49 | 2 |  |
| `regions` | 8bf87295 | 812 | 39.47 | 55.79 | 1.41 | 48.40 | 42.9 | 67 | 59 | 2 |  |
| `regions` | 8bf87295 | 813 | 39.47 | 54.11 | 1.37 | 44.71 | 35.2 | 71 | 52 | 1 |  |
| `rough` | 0.3.1 | 811 | 46.33 | 54.44 | 1.18 | 51.89 | 45.0 | 62 | 64 | 8 |  |
| `rough` | 0.3.1 | 812 | 46.33 | 54.12 | 1.17 | 52.05 | 39.1 | 65 | 58 | 8 |  |
| `rough` | 0.3.1 | 813 | 46.33 | 59.09 | 1.28 | 52.77 | 42.7 | 66 | 58 | 8 |  |
| `rough` | 8bf87295 | 811 | 46.33 | 58.86 | 1.27 | 51.98 | 33.3 | 69 | 45 | 8 |  |
| `rough` | 8bf87295 | 812 | 46.33 | 53.91 | 1.16 | 51.01 | 36.2 | 66 | 53 | 7 |  |
| `rough` | 8bf87295 | 813 | 46.33 | 54.25 | 1.17 | 50.71 | 34.8 | 67 | 51 | 7 |  |
| `satellite` | 0.3.1 | 811 | 36.57 | 45.84 | 1.25 | 44.85 | 36.4 | 76 | 56 | 2 |  |
| `satellite` | 0.3.1 | 812 | 36.57 | 45.48 | 1.24 | 44.58 | 32.8 | 75 | 53 | 1 |  |
| `satellite` | 0.3.1 | 813 | 36.57 | 46.16 | 1.26 | 44.77 | 32.8 | 76 | 52 | 2 |  |
| `satellite` | 8bf87295 | 811 | 36.57 | 47.14 | 1.29 | 44.90 | 30.0 | 79 | 47 | 1 |  |
| `satellite` | 8bf87295 | 812 | 36.57 | 47.73 | 1.31 | 45.15 | 32.0 | 76 | 49 | 2 |  |
| `satellite` | 8bf87295 | 813 | 36.57 | 48.62 | 1.33 | 44.40 | 31.9 | 77 | 48 | 1 |  |
| `satellite`, no loss | 8bf87295 | 811 | 25.60 | 34.10 | 1.33 | 33.60 | 24.5 | 71 | 53 | 2 |  |
| `satellite`, no loss | 8bf87295 | 812 | 25.60 | 33.40 | 1.30 | 32.75 | 25.2 | 75 | 56 | 1 |  |
| `satellite`, no loss | 8bf87295 | 813 | 25.60 | 32.99 | 1.29 | 32.61 | 25.0 | 71 | 57 | 1 |  |
| `school` | 0.3.1 | 811 | 32.00 | 47.36 | 1.48 | 46.92 | 34.3 | 48 | 44 | 1 |  |
| `school` | 0.3.1 | 812 | 32.00 | 46.88 | 1.47 | 46.60 | 33.7 | 47 | 44 | 1 |  |
| `school` | 0.3.1 | 813 | 32.00 | 47.81 | 1.49 | 47.64 | 38.3 | 48 | 50 | 2 |  |
| `school` | 8bf87295 | 811 | 32.00 | 39.44 | 1.23 | 39.28 | 29.7 | 43 | 45 | 2 |  |
| `school` | 8bf87295 | 812 | 32.00 | 39.46 | 1.23 | 39.36 | 31.0 | 41 | 49 | 1 |  |
| `school` | 8bf87295 | 813 | 32.00 | 38.73 | 1.21 | 38.45 | 26.3 | 43 | 42 | 1 |  |
| `tcp-only` | 8bf87295 | 811 | 48.00 | 78.31 | 1.63 | 52.72 | 43.3 | 75 | 52 | 19 | 1.32 copies |
| `tcp-only` | 8bf87295 | 812 | 48.00 | 74.52 | 1.55 | 51.86 | 45.8 | 74 | 55 | 18 | 1.28 copies |
| `tcp-only` | 8bf87295 | 813 | 48.00 | 80.01 | 1.67 | 51.48 | 49.2 | 74 | 57 | 19 | 1.35 copies |
| `valley` | 0.3.1 | 811 | 42.77 | 60.60 | 1.42 | 31.49 | 98.3 | 41 | 53 | 0 |  |
| `valley` | 0.3.1 | 812 | 42.77 | 60.85 | 1.42 | 28.30 | 95.4 | 42 | 51 | 0 |  |
| `valley` | 0.3.1 | 813 | 42.77 | 58.44 | 1.37 | 30.28 | 85.8 | 46 | 49 | 0 |  |
| `valley` | 8bf87295 | 811 | 42.77 | 61.49 | 1.44 | 27.68 | 50.0 | 45 | 32 | 1 |  |
| `valley` | 8bf87295 | 812 | 42.77 | 58.13 | 1.36 | 29.16 | 55.8 | 44 | 37 | 0 |  |
| `valley` | 8bf87295 | 813 | 42.77 | 62.09 | 1.45 | 28.84 | 54.6 | 46 | 35 | 1 |  |
| `weak` | 0.3.1 | 811 | 30.48 | 56.53 | 1.85 | 56.12 | 13.5 | 144 | 29 | 0 |  |
| `weak` | 0.3.1 | 812 | 30.48 | 50.84 | 1.67 | 49.37 | 12.2 | 145 | 30 | 0 |  |
| `weak` | 0.3.1 | 813 | 30.48 | 51.88 | 1.70 | 50.25 | 12.4 | 136 | 30 | 0 |  |
| `weak` | 8bf87295 | 811 | 30.48 | 37.33 | 1.22 | 35.16 | 8.3 | 148 | 30 | 0 |  |
| `weak` | 8bf87295 | 812 | 30.48 | 38.77 | 1.27 | 36.80 | 9.0 | 140 | 31 | 0 |  |
| `weak` | 8bf87295 | 813 | 30.48 | 39.87 | 1.31 | 37.46 | 9.2 | 142 | 31 | 0 |  |
| `wide` | 0.3.1 | 811 | 45.71 | 80.91 | 1.77 | 72.14 | 80.2 | 97 | 71 | 1 |  |
| `wide` | 0.3.1 | 812 | 45.71 | 80.68 | 1.77 | 71.54 | 82.4 | 88 | 72 | 1 |  |
| `wide` | 0.3.1 | 813 | 45.71 | 78.92 | 1.73 | 72.81 | 88.0 | 88 | 79 | 1 |  |
| `wide` | 8bf87295 | 811 | 45.71 | 59.34 | 1.30 | 55.99 | 49.1 | 86 | 62 | 1 |  |
| `wide` | 8bf87295 | 812 | 45.71 | 60.64 | 1.33 | 57.14 | 56.6 | 93 | 69 | 1 |  |
| `wide` | 8bf87295 | 813 | 45.71 | 59.09 | 1.29 | 55.92 | 48.9 | 93 | 62 | 1 |  |

## Tuning the other tools

Each setting ran once, with seed 700, several side by side. A short search may miss better settings.

| Tool and case | Settings, and what each gave |
|---|---|
| libtorrent 2.0.8 on `field`, delivered at 50 s | The bed's settings 81%. **Reopening connections every 20 s, 89%** |
| libtorrent on `satellite`, at 60 s | The bed's 50%. Reopening every 20 s 13%, and every 40 s 26%. **Pieces of 16 KiB with 20 s of requests, 57%** |
| libtorrent on `weak` with 200 MB, at 30 s | Pieces of 32 KiB 19.5%, and of 256 KiB 13.9%. The latter reopened every 10 s 15.8%, every 4 s 11.1%, and with deep queues 13.8%. 64 KiB reopened every 4 s with 3 s of requests 11.1%, and every 2 s 5.2%. uTP 0.2% |
| NORM 1.5.9 on `hangar` with 100 MB, last peer | Data and parity of 32+32, 18.2 s. **16+16, 16.4.** 8+8, 16.7, and 24.2 with no margin. 4+4 with no margin, 18.9. No parity, 22.9 |
| NORM on `radio` with 50 MB, last peer | Data, parity and margin of 32+32 and 2, 19.6 s. 32+32 and 1, 22.2. 16+16 and 1, 22.8. 16+24 and 2, 19.5. 24+24 and 1.5, 18.5. **48+40 and 1, 18.1** |
| Syncthing 2.0.15 on `tcp-only` with 12 MB, at 65 s | One gateway for each camp, with 1, 3, 8, **24** and 64 connections: 94%, done at 50 s, 76%, **done at 47 s**, 79%. Every laptop fetching: 88, 95, 86, 93 and 84% |

The host held the machine's cores back during NORM's search, and the bed was late in ten of those twelve runs, so their order is uncertain. Syncthing's results are mostly noise, apart from the gateway.
The full runs used the bold settings, and these commands:

```sh
bed() { linkbed/run linkbed/scenarios/$1.toml --set seed=$SEED "${@:2}"; }
bed field --tool libtorrent-bbr --opt redial_s=20 --threads 18
bed satellite --tool libtorrent-bbr --opt piece_kb=16 --opt request_queue_time=20
bed weak --tool libtorrent-bbr --opt piece_kb=16 --opt request_queue_time=20 --set laptop.memory_mb=0
bed camps --tool libtorrent-bbr --opt redial_s=40
bed mesh --tool libtorrent-bbr --opt redial_s=20
bed rough --tool libtorrent-bbr
bed radio --tool norm --set multicast=true --opt block=48 --opt parity=40 --opt margin=1
bed hangar --tool norm --set multicast=true --opt block=16 --opt parity=16 --set laptop.memory_mb=0
bench/syncthing linkbed linkbed/scenarios/tcp-only.toml --bin syncthing --set seed=$SEED --opt gateways=1 --opt connections=24
```

The settings for `camps` and `mesh` are from earlier searches, and `rough` had none. Those for `weak` were a guess from the trend, and a wrong one: they delivered 0.7 MB/s to each laptop, against 1.3 in the search's best 30 s.
Twice that rate would still need about 20 times the bound.

## The other tools and the first commit: every run

These ran alternately with a94d0443. The machine's cores waited for their host for 1,188, 5 and 13 s in the other tools' rounds, and for 205, 4 and 2 s in Kestrel's.
So the bed was late in seven of the other tools' nine runs of seed 811, and the manual leaves those out. 2817604 was short of cores on `camps`, and perhaps on `field` and `satellite`.

| Case | Program | Seed | Bound | Last | Over bound | Median | Processor | Memory | Busy, % | Dropped, % | Notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `blackout` | a94d0443 | 811 | 26.67 | 59.50 | 2.23 | 46.83 | 27.2 | 54 | 33 | 3 |  |
| `camps` | 2817604 | 811 | 35.93 | - | - | - | 66.2 | 33 | 93 | 18 | stopped at 100 s with 57.2% delivered and 60 unfinished |
| `camps` | 2817604 | 812 | 35.93 | - | - | - | 72.8 | 35 | 98 | 37 | stopped at 100 s with 81.1% delivered and 52 unfinished |
| `camps` | 2817604 | 813 | 35.93 | - | - | - | 69.5 | 34 | 98 | 26 | stopped at 100 s with 86.7% delivered and 60 unfinished |
| `camps` | a94d0443 | 811 | 35.93 | 43.81 | 1.22 | 43.11 | 24.4 | 58 | 70 | 0 |  |
| `camps` | a94d0443 | 812 | 35.93 | 43.76 | 1.22 | 42.36 | 23.1 | 59 | 69 | 0 |  |
| `camps` | a94d0443 | 813 | 35.93 | 43.50 | 1.21 | 43.13 | 21.6 | 57 | 63 | 0 |  |
| `camps` | libtorrent | 811 | 35.93 | 297.57 | 8.28 | 289.32 | 75.9 | 59 | 60 | 14 | the bed was late |
| `camps` | libtorrent | 812 | 35.93 | 293.83 | 8.18 | 273.35 | 54.7 | 59 | 43 | 14 |  |
| `camps` | libtorrent | 813 | 35.93 | 295.95 | 8.24 | 285.19 | 56.7 | 61 | 45 | 14 |  |
| `errata` | a94d0443 | 811 | 19.53 | 59.78 | 3.06 | 59.05 | 426.9 | 34 | 39 | 0 |  |
| `field` | 2817604 | 811 | 36.57 | - | - | 54.77 | 66.0 | 47 | 84 | 0 | stopped at 70 s with 97.4% delivered and 15 unfinished |
| `field` | 2817604 | 812 | 36.57 | 69.21 | 1.89 | 48.00 | 56.1 | 44 | 72 | 0 |  |
| `field` | 2817604 | 813 | 36.57 | - | - | 50.55 | 59.5 | 46 | 75 | 0 | stopped at 70 s with 99.0% delivered and 4 unfinished |
| `field` | a94d0443 | 811 | 36.57 | 45.84 | 1.25 | 45.43 | 23.1 | 92 | 47 | 0 |  |
| `field` | a94d0443 | 812 | 36.57 | 43.88 | 1.20 | 43.64 | 21.6 | 93 | 44 | 0 |  |
| `field` | a94d0443 | 813 | 36.57 | 44.21 | 1.21 | 44.06 | 21.5 | 94 | 44 | 0 |  |
| `field` | libtorrent | 811 | 36.57 | 63.91 | 1.75 | 59.16 | 46.0 | 153 | 65 | 1 | the bed was late |
| `field` | libtorrent | 812 | 36.57 | 63.03 | 1.72 | 57.62 | 36.3 | 154 | 49 | 1 |  |
| `field` | libtorrent | 813 | 36.57 | 64.16 | 1.75 | 57.66 | 38.1 | 156 | 50 | 1 |  |
| `field`, no loss | a94d0443 | 811 | 25.60 | 30.46 | 1.19 | 30.35 | 18.4 | 94 | 57 | 1 |  |
| `gigabit` | a94d0443 | 811 | 11.43 | 13.12 | 1.15 | 13.12 | 5.4 | 110 | 26 | 0 |  |
| `hangar` | NORM | 811 | 30.48 | 76.54 | 2.51 | 76.25 | 18.6 | 219 | 40 | 0 |  |
| `hangar` | NORM | 812 | 30.48 | 68.59 | 2.25 | 68.33 | 16.6 | 219 | 33 | 0 |  |
| `hangar` | NORM | 813 | 30.48 | 59.71 | 1.96 | 59.56 | 14.1 | 219 | 33 | 0 |  |
| `hangar` | a94d0443 | 811 | 30.48 | 42.50 | 1.39 | 35.82 | 6.8 | 117 | 29 | 0 |  |
| `hangar` | a94d0443 | 812 | 30.48 | 43.74 | 1.44 | 38.92 | 7.0 | 122 | 29 | 0 |  |
| `hangar` | a94d0443 | 813 | 30.48 | 35.86 | 1.18 | 34.06 | 5.9 | 107 | 28 | 0 |  |
| `hub` | a94d0443 | 811 | 45.28 | 53.61 | 1.18 | 51.92 | 35.8 | 55 | 47 | 1 |  |
| `mesh` | a94d0443 | 811 | 39.38 | 46.85 | 1.19 | 40.56 | 26.4 | 57 | 47 | 0 |  |
| `mesh` | a94d0443 | 812 | 39.38 | 45.69 | 1.16 | 40.42 | 23.9 | 56 | 45 | 0 |  |
| `mesh` | a94d0443 | 813 | 39.38 | 46.16 | 1.17 | 41.08 | 23.1 | 55 | 41 | 0 |  |
| `mesh` | libtorrent | 811 | 39.38 | - | - | 95.27 | 46.7 | 72 | 44 | 0 | stopped at 220 s with 100.0% delivered and 5 unfinished; the bed was late |
| `mesh` | libtorrent | 812 | 39.38 | 190.64 | 4.84 | 93.46 | 31.2 | 71 | 31 | 0 |  |
| `mesh` | libtorrent | 813 | 39.38 | 207.66 | 5.27 | 94.59 | 32.2 | 72 | 30 | 0 |  |
| `radio` | NORM | 811 | 38.10 | 79.41 | 2.08 | 77.19 | 40.6 | 68 | 63 | 2 | the bed was late |
| `radio` | NORM | 812 | 38.10 | 65.96 | 1.73 | 65.71 | 37.6 | 68 | 57 | 1 |  |
| `radio` | NORM | 813 | 38.10 | 65.59 | 1.72 | 65.53 | 38.5 | 68 | 58 | 1 |  |
| `radio` | a94d0443 | 811 | 38.10 | 42.56 | 1.12 | 42.30 | 8.1 | 69 | 29 | 0 |  |
| `radio` | a94d0443 | 812 | 38.10 | 43.40 | 1.14 | 43.22 | 7.9 | 73 | 24 | 1 |  |
| `radio` | a94d0443 | 813 | 38.10 | 44.64 | 1.17 | 44.40 | 7.8 | 80 | 23 | 0 |  |
| `radio`, no loss | a94d0443 | 811 | 26.67 | 40.71 | 1.53 | 38.18 | 7.5 | 70 | 29 | 0 |  |
| `regions` | a94d0443 | 811 | 39.47 | 49.59 | 1.26 | 42.87 | 32.7 | 67 | 48 | 1 |  |
| `rough` | a94d0443 | 811 | 46.33 | 54.62 | 1.18 | 52.04 | 41.2 | 69 | 61 | 6 |  |
| `rough` | a94d0443 | 812 | 46.33 | 54.35 | 1.17 | 51.50 | 37.3 | 69 | 59 | 8 |  |
| `rough` | a94d0443 | 813 | 46.33 | 53.05 | 1.15 | 50.49 | 28.9 | 67 | 49 | 4 |  |
| `rough` | libtorrent | 811 | 46.33 | 179.78 | 3.88 | 121.44 | 35.9 | 99 | 28 | 4 | the bed was late |
| `rough` | libtorrent | 812 | 46.33 | 179.59 | 3.88 | 120.17 | 28.4 | 98 | 19 | 3 |  |
| `rough` | libtorrent | 813 | 46.33 | - | - | 115.88 | 29.8 | 98 | 21 | 4 | stopped at 190 s with 100.0% delivered and 2 unfinished |
| `satellite` | 2817604 | 811 | 36.57 | 72.77 | 1.99 | 59.26 | 85.8 | 41 | 77 | 2 |  |
| `satellite` | 2817604 | 812 | 36.57 | 56.57 | 1.55 | 47.45 | 68.8 | 33 | 78 | 2 |  |
| `satellite` | 2817604 | 813 | 36.57 | 65.26 | 1.78 | 48.72 | 73.3 | 34 | 72 | 2 |  |
| `satellite` | a94d0443 | 811 | 36.57 | 45.78 | 1.25 | 45.06 | 31.9 | 79 | 52 | 1 |  |
| `satellite` | a94d0443 | 812 | 36.57 | 45.91 | 1.26 | 44.53 | 28.8 | 77 | 46 | 1 |  |
| `satellite` | a94d0443 | 813 | 36.57 | 46.22 | 1.26 | 45.32 | 28.4 | 77 | 45 | 2 |  |
| `satellite` | libtorrent | 811 | 36.57 | - | - | 161.02 | 46.7 | 104 | 42 | 1 | stopped at 170 s with 99.7% delivered and 7 unfinished; the bed was late |
| `satellite` | libtorrent | 812 | 36.57 | - | - | 150.32 | 29.2 | 106 | 23 | 1 | stopped at 170 s with 99.9% delivered and 6 unfinished |
| `satellite` | libtorrent | 813 | 36.57 | - | - | 151.32 | 29.7 | 102 | 24 | 1 | stopped at 170 s with 99.7% delivered and 6 unfinished |
| `satellite`, no loss | a94d0443 | 811 | 25.60 | 33.80 | 1.32 | 32.99 | 25.9 | 73 | 59 | 1 |  |
| `school` | a94d0443 | 811 | 32.00 | 40.51 | 1.27 | 40.22 | 29.3 | 44 | 35 | 2 |  |
| `tcp-only` | Syncthing | 811 | 48.00 | - | - | 84.11 | 68.8 | 162 | 25 | 9 | stopped at 240 s with 82.2% delivered and 3 unfinished; 1.04 copies |
| `tcp-only` | Syncthing | 812 | 48.00 | 232.77 | 4.85 | 86.21 | 57.9 | 159 | 15 | 11 | 1.04 copies |
| `tcp-only` | Syncthing | 813 | 48.00 | 219.43 | 4.57 | 86.48 | 58.5 | 161 | 16 | 10 | 1.05 copies |
| `tcp-only` | a94d0443 | 811 | 48.00 | 78.77 | 1.64 | 52.45 | 48.3 | 75 | 57 | 19 | 1.31 copies |
| `tcp-only` | a94d0443 | 812 | 48.00 | 75.90 | 1.58 | 52.05 | 41.9 | 76 | 53 | 19 | 1.27 copies |
| `tcp-only` | a94d0443 | 813 | 48.00 | 79.74 | 1.66 | 51.09 | 45.0 | 72 | 51 | 19 | 1.35 copies |
| `valley` | a94d0443 | 811 | 42.77 | 62.88 | 1.47 | 31.71 | 67.1 | 45 | 37 | 1 |  |
| `weak` | 2817604 | 811 | 30.48 | 75.89 | 2.49 | 66.12 | 17.5 | 47 | 35 | 0 |  |
| `weak` | 2817604 | 812 | 30.48 | 72.83 | 2.39 | 55.75 | 15.4 | 48 | 28 | 0 |  |
| `weak` | 2817604 | 813 | 30.48 | 82.88 | 2.72 | 54.21 | 16.7 | 46 | 27 | 0 |  |
| `weak` | a94d0443 | 811 | 30.48 | 38.13 | 1.25 | 36.99 | 8.9 | 143 | 32 | 0 |  |
| `weak` | a94d0443 | 812 | 30.48 | 38.14 | 1.25 | 35.66 | 8.4 | 142 | 28 | 0 |  |
| `weak` | a94d0443 | 813 | 30.48 | 35.37 | 1.16 | 34.37 | 8.2 | 140 | 29 | 1 |  |
| `weak` | libtorrent | 811 | 30.48 | - | - | - | 4.4 | 150 | 27 | 0 | stopped at 150 s with 12.4% delivered and 8 unfinished; the bed was late |
| `weak` | libtorrent | 812 | 30.48 | - | - | - | 3.2 | 143 | 12 | 0 | stopped at 150 s with 12.4% delivered and 8 unfinished |
| `weak` | libtorrent | 813 | 30.48 | - | - | - | 3.3 | 165 | 14 | 0 | stopped at 150 s with 13.9% delivered and 8 unfinished |
| `wide` | a94d0443 | 811 | 45.71 | 59.84 | 1.31 | 55.97 | 41.4 | 84 | 43 | 1 |  |

## A hub

6eac5389 and release 0.3.1 ran alternately, with the hub on eight cores and no loss. All six real copies were exact in every run.

| Command | Build | Gbit/s | Processor, ms/MB | Memory, MB | Refilled, s | Light children with a whole segment |
|---|---|---|---|---|---|---|
| `bench/hub --mb 2000` | 0.3.1 | 2.88, 4.30, 4.20 | 3.29, 2.26, 2.31 | 146, 141, 141 | | |
| The same | 6eac5389 | 17.94, 20.94, 21.98 | 2.72, 2.45, 2.33 | 170, 174, 161 | | |
| `bench/hub --mb 500 --light 2000 --seconds 16 --restart` | 6eac5389 | 15.46, 15.69, 22.70 | 2.55, 2.67, 2.13 | 652, 608, 659 | 0.6, 0.9, 0.6 | 443, 334, 464 |

The hub does not feed all 2,000 at once: fewer than a quarter had a whole segment after 16 s. Refilled means 9 Gbit/s or more.

## Commands

ddb2676d and release 0.3.1 ran alternately, with `bench/commands` on four cores and ext4. The million files were in memory, on four other cores at the same time.
Each cell has the three runs' seconds. The update adds a line to one file.

| Input | Step | 0.3.1 | ddb2676d |
|---|---|---|---|
| One file of 100 kB | Every step | 0.01 to 0.05 | 0.01 to 0.05 |
| 66,000 files of 2 kB | `publish` | 1.55, 1.55, 1.74 | 0.98, 1.43, 1.20 |
| | `export` | 0.56, 0.58, 0.58 | 0.40, 0.56, 0.54 |
| | `import` | 6.67, 7.42, 7.38 | 5.22, 6.88, 6.10 |
| | `publish` the update | 1.45, 1.45, 1.69 | 0.60, 0.75, 0.54 |
| | `export --update` | 0.05, 0.05, 0.07 | 0.05, 0.08, 0.05 |
| | `import` the update | 10.87, 10.63, 12.31 | 6.23, 8.77, 6.63 |
| | `verify` | 0.95, 1.10, 0.98 | 0.54, 0.81, 0.59 |
| 400 files of 10 MB | `publish` | 10.82, 7.34, 12.15 | 4.56, 4.98, 7.24 |
| | `export` | 10.54, 15.78, 11.20 | 11.70, 8.03, 11.14 |
| | `import` | 24.65, 19.85, 16.15 | 7.51, 14.69, 8.63 |
| | `publish` the update | 3.09, 2.92, 3.52 | 0.81, 0.69, 0.74 |
| | `export --update` | 0.02, 0.02, 0.15 | 0.03, 0.02, 0.02 |
| | `import` the update | 5.16, 5.64, 5.63 | 2.94, 2.59, 2.78 |
| | `verify` | 1.39, 1.52, 1.43 | 1.22, 1.49, 1.29 |
| A million files of 1 kB | `publish` | 21.36, 24.17, 22.93 | 11.98, 14.61, 13.95 |
| | `publish` the update | 20.17, 26.04, 20.80 | 14.84, 12.09, 11.01 |

`status` took 0.01 to 0.02 s everywhere. Peak memory was 153 MB for 4 GB, against 144, and 453 MB for the million files, against 455. `import` of 4 GB takes 66 to 82 MB, where it took 27.
Importing one changed line in 66,000 files takes longer than importing them all. The million files' update cost nearly as much as the first `publish`, and that was not traced.

## Figures that left the manual

They were not measured again. Most are in `figures-up-to-0.3.1.md` and `figures-of-0.4.0.md`. These were not:

- A build of 0.4.0 from before 5ccc282d took 1.16 to 1.21 on `gigabit`, against 4.39 to 4.45 for 0.3.1. With the whole machine, it took 1.13, 1.17 and 1.26 on `weak`, against 1.44 to 1.76, at 7.8 to 9.0 ms/MB against 10.4 to 13.1.
- Release 0.3.0 sent 1.21 times the best of bsdiff, xdelta3 and zstd for 13 real updates that it was not tuned on.
- On busy cores, the last stations of `hub` took about 1.55 times the bound.

## Five cases again, after the last fixes to casts and rates

Commit 7771c50a ran alternately with 5a6e004d, on 32 AMD EPYC cores and seeds 811 to 813. The cases ran side by side on one disk.
Cores: `field` 15 (with loss, then `--set loss=0`, which had fewer busy neighbours), `satellite` 5, `regions` 6, `mesh` 3, `errata` 2.
The cores waited for their host for 109, 73 and 33 s in 5a6e004d's rounds, and 65, 47 and 7 s in 7771c50a's. Most published rounds had 4 to 12 s, so this machine was noisier.

### Promise 5 on `field`: the median peer with loss, over without (limit 1.5)

| Commit | 811 | 812 | 813 |
|---|---|---|---|
| 7771c50a | 1.48 | 1.46 | 1.47 |
| 5a6e004d | 1.52 (invalid) | 1.42 (invalid) | **1.54** |
| 8bf87295, published | **1.53** | 1.46 | 1.47 |

Seed 812's 1.46 rests on a slow run without loss (30.53 s). Its 44.57 s with loss is 1.54 to 1.56 times the other two seeds' runs without loss.
The medians with loss (42.05 to 44.57 s) are no better than the published ones (42.19 to 43.84 s), so this does not show that the miss is fixed.

### Against 5a6e004d, by the last peer

- `satellite`: faster in two pairs of three. 1.25 to 1.29, against 1.29 to 1.33 published.
- `mesh`: faster in two pairs of three. 1.16 to 1.21, against 1.18 to 1.24 published.
- `regions`: slower in two pairs of three. 1.30 to 1.40, against 1.37 to 1.41 published.
- `errata`: faster in one pair, much slower in the other. 1.76 and 2.38, against 2.47 to 3.31 published.
- The two commits' ranges overlap in every case, so neither is shown to be faster.

### Every run

Times in seconds, processor in ms/MB (median peer), memory in MB (largest peak). Every run with a result had all peers finish, and no failure.

| Case | Commit | Seed | Bound | Last | Over bound | Median | Processor | Memory | Busy, % | Dropped, % | Notes |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `field` | 5a6e004d | 811 | 36.57 | 44.35 | 1.21 | 44.08 | 28.2 | 99 | 54 | 0.18 | |
| `field` | 5a6e004d | 812 | 36.57 | 41.76 | 1.14 | 41.34 | 25.6 | 90 | 54 | 0.24 | invalid: the bed was late (p99 5.4 ms) |
| `field` | 5a6e004d | 813 | 36.57 | 44.99 | 1.23 | 44.44 | 25.1 | 98 | 48 | 0.24 | |
| `field` | 7771c50a | 811 | 36.57 | 44.96 | 1.23 | 42.84 | 22.3 | 100 | 45 | 0.65 | |
| `field` | 7771c50a | 812 | 36.57 | 44.61 | 1.22 | 44.57 | 22.0 | 97 | 43 | 0.67 | |
| `field` | 7771c50a | 813 | 36.57 | 43.57 | 1.19 | 42.05 | 22.1 | 98 | 44 | 0.47 | |
| `field`, no loss | 5a6e004d | 811 | 25.60 | 30.50 | 1.19 | 29.01 | 21.5 | 87 | 65 | 0.28 | invalid: the bed was late (p99 9.5 ms) |
| `field`, no loss | 5a6e004d | 812 | 25.60 | 30.88 | 1.21 | 29.03 | 19.7 | 84 | 55 | 0.17 | |
| `field`, no loss | 5a6e004d | 813 | 25.60 | 30.47 | 1.19 | 28.85 | 20.0 | 86 | 57 | 0.29 | |
| `field`, no loss | 7771c50a | 811 | 25.60 | 30.57 | 1.19 | 28.92 | 16.5 | 86 | 47 | 0.58 | |
| `field`, no loss | 7771c50a | 812 | 25.60 | 30.55 | 1.19 | 30.53 | 15.4 | 91 | 43 | 0.48 | |
| `field`, no loss | 7771c50a | 813 | 25.60 | 30.27 | 1.18 | 28.62 | 15.6 | 88 | 45 | 0.44 | |
| `satellite` | 5a6e004d | 811 | 36.57 | 48.75 | 1.33 | 44.73 | 38.9 | 77 | 48 | 1.56 | |
| `satellite` | 5a6e004d | 812 | 36.57 | 45.93 | 1.26 | 45.13 | 35.2 | 74 | 47 | 1.71 | |
| `satellite` | 5a6e004d | 813 | 36.57 | 46.15 | 1.26 | 45.79 | 33.8 | 78 | 44 | 1.70 | |
| `satellite` | 7771c50a | 811 | 36.57 | 47.31 | 1.29 | 44.61 | 32.2 | 81 | 42 | 1.53 | |
| `satellite` | 7771c50a | 812 | 36.57 | 46.72 | 1.28 | 44.86 | 31.9 | 82 | 41 | 1.40 | |
| `satellite` | 7771c50a | 813 | 36.57 | 45.64 | 1.25 | 44.49 | 30.3 | 76 | 39 | 1.11 | |
| `regions` | 5a6e004d | 811 | 39.47 | 51.60 | 1.31 | 48.80 | 65.4 | 61 | 84 | 1.38 | |
| `regions` | 5a6e004d | 812 | 39.47 | 50.70 | 1.28 | 47.28 | 63.5 | 65 | 83 | 2.57 | |
| `regions` | 5a6e004d | 813 | 39.47 | 53.06 | 1.34 | 46.08 | 62.7 | 81 | 79 | 0.88 | |
| `regions` | 7771c50a | 811 | 39.47 | 52.99 | 1.34 | 44.29 | 37.5 | 73 | 56 | 1.11 | |
| `regions` | 7771c50a | 812 | 39.47 | 55.07 | 1.40 | 48.92 | 39.4 | 72 | 53 | 1.64 | |
| `regions` | 7771c50a | 813 | 39.47 | 51.38 | 1.30 | 45.37 | 36.3 | 66 | 54 | 2.33 | |
| `mesh` | 5a6e004d | 811 | 39.38 | 45.32 | 1.15 | 41.19 | 41.4 | 49 | 70 | 0.03 | |
| `mesh` | 5a6e004d | 812 | 39.38 | 48.34 | 1.23 | 41.84 | 43.6 | 52 | 68 | 0.08 | |
| `mesh` | 5a6e004d | 813 | 39.38 | 48.88 | 1.24 | 45.44 | 44.4 | 52 | 65 | 0.03 | |
| `mesh` | 7771c50a | 811 | 39.38 | 47.65 | 1.21 | 43.13 | 22.8 | 58 | 44 | 0.08 | |
| `mesh` | 7771c50a | 812 | 39.38 | 45.79 | 1.16 | 40.53 | 22.5 | 57 | 43 | 0.05 | |
| `mesh` | 7771c50a | 813 | 39.38 | 46.42 | 1.18 | 41.02 | 24.1 | 56 | 42 | 0.11 | |
| `errata` | 5a6e004d | 811 | | | | | | | | | no result |
| `errata` | 5a6e004d | 812 | 19.53 | 38.22 | 1.96 | 36.41 | 226 | 33 | 29 | 0.98 | |
| `errata` | 5a6e004d | 813 | 19.53 | 32.93 | 1.69 | 31.55 | 222 | 31 | 40 | 1.19 | |
| `errata` | 7771c50a | 811 | | | | | | | | | no result |
| `errata` | 7771c50a | 812 | 19.53 | 34.39 | 1.76 | 34.29 | 118 | 39 | 19 | 0.15 | |
| `errata` | 7771c50a | 813 | 19.53 | 46.39 | 2.38 | 45.10 | 217 | 36 | 25 | 1.51 | |

`errata` with seed 811 hit the limit that I had set, 135 s, on both commits. The limit included set-up and checking, which seem to take 85 to 100 s on two cores.
So it was too tight, and it cuts off slow runs: the lost ones may have been the worst.
