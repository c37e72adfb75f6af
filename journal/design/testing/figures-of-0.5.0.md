# Figures of 0.5.0

Two series on the link bed, each on a fresh virtual machine with 32 AMD EPYC cores and no GFNI, with release builds, no warm-up and fresh seeds.
Cases ran side by side on separate cores and one disk. The bed called no run invalid or failed. Each run was:

```sh
taskset -c CORES linkbed/run linkbed/scenarios/CASE.toml --bin build/kestrel --set seed=SEED --set deadline_s=85 --json
```

`gigabit` had `--set bundle.mb=1000`. `wide`, `school`, `blackout`, `tcp-only` and the other tools were not run.

## d8aa1131, alternately with release 0.3.1 (5a6e004d)

- The last peer was slower than with the release in two pairs of three on `satellite`, `mesh` and `valley`, and in one on `camps` and `rough`.
- Four runs of `errata` gave no result, three of them the release's. A limit of 130 s on the whole run, which includes delivering the first version, seems to have ended them. So `errata` has no pair.
- The release left 13 peers of `regions` unfinished at 85 s with seed 9102. It was not run on `hub`.
- The cores waited for their host for 3, 52 and 4 s in the release's rounds, and for 12, 6 and 119 s in the others.

Twelve cores ran `radio`, `weak` and `hangar` in turn. The rest ran `field` (14 cores), `valley` (3) and `rough` (3); then `regions` (7), `camps` (8), `errata` (2) and `mesh` (3); then `satellite` (5) beside `hub` (15) and `gigabit` (6).
Times are in seconds. Processor time is the median peer's, in ms for each MB. Memory is the largest peer's peak, in MB.

| Case | Program | Seed | Last | Over bound | Median | Processor | Memory |
|---|---|--:|--:|--:|--:|--:|--:|
| `camps` | 0.3.1 | 9101 | 44.91 | 1.25 | 43.22 | 38.28 | 58 |
| `camps` | 0.3.1 | 9102 | 44.04 | 1.23 | 42.51 | 42.03 | 56 |
| `camps` | 0.3.1 | 9103 | 44.55 | 1.24 | 42.59 | 42.03 | 54 |
| `camps` | d8aa1131 | 9101 | 43.2 | 1.20 | 41.55 | 22.66 | 59 |
| `camps` | d8aa1131 | 9102 | 42.58 | 1.19 | 42.14 | 22.66 | 60 |
| `camps` | d8aa1131 | 9103 | 47.05 | 1.31 | 45.27 | 26.25 | 61 |
| `errata` | d8aa1131 | 9101 | 38.93 | 1.99 | 38.26 | 161.54 | 37 |
| `errata` | d8aa1131 | 9102 | - | - | - | - | - |
| `errata` | d8aa1131 | 9103 | 34.92 | 1.79 | 34.1 | 156.92 | 36 |
| `field` | 0.3.1 | 9101 | 45.35 | 1.24 | 45.3 | 27.27 | 96 |
| `field` | 0.3.1 | 9102 | 45.52 | 1.24 | 45.04 | 26.95 | 97 |
| `field` | 0.3.1 | 9103 | 46.62 | 1.27 | 44.62 | 24.92 | 99 |
| `field` | d8aa1131 | 9101 | 42.6 | 1.16 | 40.9 | 23.52 | 93 |
| `field` | d8aa1131 | 9102 | 42.5 | 1.16 | 40.77 | 22.58 | 91 |
| `field` | d8aa1131 | 9103 | 42.83 | 1.17 | 40.98 | 24.77 | 97 |
| `gigabit` | 0.3.1 | 9101 | 50.57 | 4.43 | 50.57 | 7.34 | 85 |
| `gigabit` | 0.3.1 | 9102 | 51.02 | 4.46 | 51.02 | 7.78 | 88 |
| `gigabit` | 0.3.1 | 9103 | 50.58 | 4.43 | 50.58 | 7.36 | 90 |
| `gigabit` | d8aa1131 | 9101 | 13.15 | 1.15 | 13.15 | 4.53 | 102 |
| `gigabit` | d8aa1131 | 9102 | 13.2 | 1.15 | 13.2 | 4.2 | 99 |
| `gigabit` | d8aa1131 | 9103 | 13.22 | 1.16 | 13.22 | 4.19 | 99 |
| `hangar` | 0.3.1 | 9101 | 46.56 | 1.53 | 40.48 | 9.29 | 189 |
| `hangar` | 0.3.1 | 9102 | 44.55 | 1.46 | 37.75 | 8.86 | 186 |
| `hangar` | 0.3.1 | 9103 | 39.89 | 1.31 | 36.74 | 8.4 | 169 |
| `hangar` | d8aa1131 | 9101 | 33.35 | 1.09 | 33.21 | 5.55 | 95 |
| `hangar` | d8aa1131 | 9102 | 33.23 | 1.09 | 33.19 | 5.24 | 88 |
| `hangar` | d8aa1131 | 9103 | 38.99 | 1.28 | 33.33 | 6.35 | 103 |
| `hub` | d8aa1131 | 9101 | 55.33 | 1.22 | 52.58 | 32.5 | 52 |
| `hub` | d8aa1131 | 9102 | 52.9 | 1.17 | 52.12 | 31.5 | 56 |
| `hub` | d8aa1131 | 9103 | 53.67 | 1.19 | 52.69 | 34.5 | 52 |
| `mesh` | 0.3.1 | 9101 | 45.98 | 1.17 | 40.83 | 37.81 | 53 |
| `mesh` | 0.3.1 | 9102 | 44.97 | 1.14 | 39.71 | 38.59 | 50 |
| `mesh` | 0.3.1 | 9103 | 47.41 | 1.20 | 41.7 | 40.16 | 54 |
| `mesh` | d8aa1131 | 9101 | 45.93 | 1.17 | 39.32 | 22.34 | 57 |
| `mesh` | d8aa1131 | 9102 | 46.67 | 1.18 | 40.63 | 25.62 | 59 |
| `mesh` | d8aa1131 | 9103 | 47.53 | 1.21 | 46.08 | 28.28 | 58 |
| `radio` | 0.3.1 | 9101 | 44.8 | 1.18 | 44.56 | 13.3 | 78 |
| `radio` | 0.3.1 | 9102 | 44.74 | 1.17 | 44.48 | 11.35 | 75 |
| `radio` | 0.3.1 | 9103 | 45.04 | 1.18 | 44.02 | 10.65 | 70 |
| `radio` | d8aa1131 | 9101 | 42.53 | 1.12 | 42.21 | 8.2 | 70 |
| `radio` | d8aa1131 | 9102 | 42.36 | 1.11 | 42.26 | 7.9 | 79 |
| `radio` | d8aa1131 | 9103 | 43.31 | 1.14 | 42.13 | 8.45 | 81 |
| `regions` | 0.3.1 | 9101 | 55.49 | 1.41 | 44.21 | 61.04 | 64 |
| `regions` | 0.3.1 | 9102 | - | - | 50.6 | 73.12 | 63 |
| `regions` | 0.3.1 | 9103 | 53.43 | 1.35 | 44.95 | 64.58 | 62 |
| `regions` | d8aa1131 | 9101 | 52.01 | 1.32 | 44.09 | 33.54 | 66 |
| `regions` | d8aa1131 | 9102 | 49.96 | 1.27 | 42.71 | 31.46 | 63 |
| `regions` | d8aa1131 | 9103 | 52.64 | 1.33 | 47.27 | 40.0 | 64 |
| `rough` | 0.3.1 | 9101 | 53.26 | 1.15 | 51.36 | 43.75 | 65 |
| `rough` | 0.3.1 | 9102 | 59.23 | 1.28 | 51.59 | 46.09 | 66 |
| `rough` | 0.3.1 | 9103 | 54.98 | 1.19 | 51.57 | 41.41 | 65 |
| `rough` | d8aa1131 | 9101 | 57.85 | 1.25 | 50.4 | 42.19 | 74 |
| `rough` | d8aa1131 | 9102 | 55.05 | 1.19 | 51.04 | 40.0 | 71 |
| `rough` | d8aa1131 | 9103 | 53.39 | 1.15 | 50.08 | 42.81 | 77 |
| `satellite` | 0.3.1 | 9101 | 45.42 | 1.24 | 44.35 | 30.94 | 73 |
| `satellite` | 0.3.1 | 9102 | 45.45 | 1.24 | 44.56 | 32.19 | 79 |
| `satellite` | 0.3.1 | 9103 | 49.16 | 1.34 | 45.01 | 31.09 | 74 |
| `satellite` | d8aa1131 | 9101 | 46.59 | 1.27 | 45.3 | 30.47 | 81 |
| `satellite` | d8aa1131 | 9102 | 45.63 | 1.25 | 44.59 | 29.06 | 83 |
| `satellite` | d8aa1131 | 9103 | 45.58 | 1.25 | 44.91 | 33.59 | 79 |
| `valley` | 0.3.1 | 9101 | 59.52 | 1.39 | 30.4 | 81.25 | 43 |
| `valley` | 0.3.1 | 9102 | 58.65 | 1.37 | 32.5 | 95.83 | 42 |
| `valley` | 0.3.1 | 9103 | 62.75 | 1.47 | 35.61 | 91.25 | 41 |
| `valley` | d8aa1131 | 9101 | 64.08 | 1.50 | 35.5 | 63.75 | 47 |
| `valley` | d8aa1131 | 9102 | 62.77 | 1.47 | 32.7 | 55.0 | 46 |
| `valley` | d8aa1131 | 9103 | 59.02 | 1.38 | 36.59 | 60.83 | 48 |
| `weak` | 0.3.1 | 9101 | 51.21 | 1.68 | 50.3 | 12.34 | 136 |
| `weak` | 0.3.1 | 9102 | 55.65 | 1.83 | 53.49 | 13.21 | 135 |
| `weak` | 0.3.1 | 9103 | 52.26 | 1.71 | 50.55 | 12.41 | 135 |
| `weak` | d8aa1131 | 9101 | 41.02 | 1.35 | 37.83 | 9.26 | 140 |
| `weak` | d8aa1131 | 9102 | 40.36 | 1.32 | 38.49 | 8.95 | 147 |
| `weak` | d8aa1131 | 9103 | 43.92 | 1.44 | 42.46 | 9.82 | 160 |

## 08a8b74a: `hub` and promise 5

There was time for six seeds, not ten. `hub` had 10 cores, `field` 11, `radio` 7 and `satellite` 4. All began together, with a deadline of 80 s, and the last three then ran with `--set loss=0`.
The cores waited under 6 s in each round, and were at most 66% busy. Each cell is the median peer's seconds, with the last peer over the bound in brackets.

| Seed | `hub` | `field` | No loss | `radio` | No loss | `satellite` | No loss |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 9111 | 52.57 (1.20) | 49.85 (1.40) | 30.33 (1.19) | 45.31 (1.24) | 28.92 (1.09) | 49.81 (1.37) | 32.69 (1.30) |
| 9112 | 56.66 (1.26) | 55.29 (1.53) | 31.65 (1.25) | 49.62 (1.39) | 28.85 (1.09) | 55.41 (1.52) | 37.25 (1.48) |
| 9113 | 51.81 (1.16) | 42.48 (1.20) | 34.47 (1.36) | 42.39 (1.12) | 33.81 (1.31) | 45.61 (1.25) | 37.82 (1.51) |
| 9114 | 51.93 (1.27) | 42.06 (1.21) | 36.57 (1.44) | 42.98 (1.16) | 35.53 (1.40) | 46.71 (1.28) | 41.00 (1.63) |
| 9115 | 53.14 (1.18) | 46.66 (1.37) | 35.57 (1.40) | 46.44 (1.26) | 36.34 (1.42) | 49.99 (1.38) | 39.34 (1.60) |
| 9116 | 60.31 (1.38) | 59.49 (1.68) | 30.47 (1.21) | 54.80 (1.49) | 28.95 (1.09) | 59.46 (1.64) | 32.39 (1.29) |

**These runs do not show that promise 5 is kept.** It was missed in eight pairs of eighteen. Cases that ran together were slow together, by up to 19 s, with loss or without, so the low ratios are no better evidence than the high ones.
That points to something they shared, perhaps the disk. The disk was not measured, and a fault in the commits after d8aa1131 is not ruled out. Next, run each case alone, and with its files in memory.

## The fifth promise again, on another machine

To rule out a regression, 2abfa242 ran the first three of those seeds on another idle machine with 32 cores. The two runs of `field` ran side by side, and then
the four others, all on one disk. No run was invalid. These are the median peer's seconds.

| Seed | `field`: with loss, without | `radio` | `satellite` |
|---|---|---|---|
| 9111 | 40.58, 28.79 | 42.08, 28.72 | 45.75, 34.15 |
| 9112 | 40.58, 28.89 | 42.05, 28.73 | 45.96, 33.04 |
| 9113 | 40.84, 28.70 | 42.40, 28.71 | 47.57, 33.98 |

With loss, the last peer took 1.13 to 1.14 times the bound on `field`, 1.11 to 1.13 on `radio`, and 1.26 to 1.31 on `satellite`.

`weak` looked slower than 0.4.0's published figures, so three builds ran it side by side there, once, with 500 MB and 13% of a core. Release 0.4.0, 4ba02bca and 050892b8 took 1.54, 1.43 and 1.44,
and each 6.5 ms for each MB. So it seems no slower, and no faster: its laptops are short of processor time, and their work did not shrink.
