# Figures of 0.4.0 against release 0.3.1

The manual no longer has these figures. [Later runs](figures-beside-other-tools.md) replace them.

The manual's first table was older than the work on hubs, routes and casts. These runs replace it. They compare release 0.3.1 (5a6e004d) with
1eebd2fe, alternately, three times each and with no warm-up, on an idle virtual machine with 32 AMD EPYC cores and no GFNI.
The later changes to the trial of TCP (5a8e4542) and to handshake replies (2b72d55f) are not in them.

## How they ran

Each case was `taskset -c CORES linkbed/run linkbed/scenarios/CASE.toml --bin build/kestrel --json`, with the scenario's own seed. To fit ten cases
into three minutes, five lanes ran side by side, and kept about 14 to 16 cores busy on average.

| Cores | Cases, in order |
|--:|---|
| 2 | `errata` |
| 14 | `hub`, `radio` with `--set loss=0`, `radio` |
| 10 | `wide`, `hangar` |
| 3 | `blackout`, `valley` |
| 3 | `school`, `regions` |

The bed reported no overload and no failure in any of the 60 runs, and checked every finished copy. Release 0.3.1 was stopped on `hub` at 65 s, which is
1.44 times the bound. It had delivered 63%, 61% and 62%, and 60, 61 and 62 of the 120 peers were unfinished. Earlier runs left it unfinished at 130 s.

## What they show

- `hub`, `wide`, `school` and `regions` were faster in every run than in any run of the release. `errata` and `blackout` were faster in each pair, but their ranges overlap.
- **`radio` with no loss was slower:** 1.11, 1.32 and 1.22, against 1.09 to 1.10. In `fast-casts.md`, 19c8cba5 took 1.09 to 1.10 on a machine with less to do.
  The cause was not traced, so it may be the load or a change between those builds.
- **`valley` was slower in each pair:** 1.43, 1.59 and 1.45, against 1.30, 1.46 and 1.38. That was not traced either.
- **`hangar` was slower than in `fast-casts.md`,** where the last laptop took 1.36 to 1.52 and the median 1.11 to 1.15. Here they took 1.53 to 1.73 and 1.29 to 1.49.
- For promise 5, the median peer on `radio` took 1.43, 1.27 and 1.32 times as long with loss as without. The release took 1.45, 1.46 and 1.46.
  The two low figures are no gain: they come from the slow runs with no loss.

## What weakens them

- The lanes of `wide` and `regions` were 84 to 93% busy, so those cases may have been short of cores.
- Lanes share the disk and the caches, and a faster build changes which cases meet. With 1eebd2fe, `hangar` ran beside `radio` with no loss. With the release, they hardly overlapped.
- The machine's cores waited for their host for 5, 62 and 33 s in all during the release's rounds, and for 18, 13 and 9 s during the others.
  The release's second and third rounds may be slower for that.
- `gigabit` and `weak` were not run.

## Every run

Times are in seconds. Processor time is the median peer's, in ms for each MB. Busy is the share of the lane's cores. A dash is a peer that had not finished.

| Case | Build | Round | Bound | Last | Over bound | Median | Over bound | Processor | Busy, % | Dropped, % |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `hub` | 0.3.1 | 1 | 45.28 | - | - | 64.87 | 1.43 | 41.25 | 38 | 2.3 |
| `hub` | 0.3.1 | 2 | 45.28 | - | - | - | - | 41.75 | 40 | 2.56 |
| `hub` | 0.3.1 | 3 | 45.28 | - | - | - | - | 38.75 | 38 | 2.29 |
| `hub` | 1eebd2fe | 1 | 45.28 | 55.12 | 1.22 | 51.55 | 1.14 | 36.25 | 48 | 1.46 |
| `hub` | 1eebd2fe | 2 | 45.28 | 53.62 | 1.18 | 51.53 | 1.14 | 35.25 | 47 | 1.61 |
| `hub` | 1eebd2fe | 3 | 45.28 | 53.78 | 1.19 | 51.73 | 1.14 | 34.25 | 45 | 1.38 |
| `wide` | 0.3.1 | 1 | 45.71 | 91.17 | 1.99 | 80.21 | 1.75 | 72.88 | 88 | 1.24 |
| `wide` | 0.3.1 | 2 | 45.71 | 103.17 | 2.26 | 88.74 | 1.94 | 82.88 | 88 | 1.94 |
| `wide` | 0.3.1 | 3 | 45.71 | 102.86 | 2.25 | 85.5 | 1.87 | 79.25 | 86 | 1.55 |
| `wide` | 1eebd2fe | 1 | 45.71 | 64.14 | 1.40 | 60.4 | 1.32 | 54.12 | 93 | 1.48 |
| `wide` | 1eebd2fe | 2 | 45.71 | 62.49 | 1.37 | 58.91 | 1.29 | 52.38 | 93 | 1.47 |
| `wide` | 1eebd2fe | 3 | 45.71 | 63.09 | 1.38 | 59.76 | 1.31 | 52.75 | 92 | 1.32 |
| `radio` | 0.3.1 | 1 | 38.1 | 43.1 | 1.13 | 42.13 | 1.11 | 9.8 | 28 | 0 |
| `radio` | 0.3.1 | 2 | 38.1 | 42.37 | 1.11 | 42.1 | 1.10 | 10.35 | 29 | 0 |
| `radio` | 0.3.1 | 3 | 38.1 | 42.41 | 1.11 | 42.23 | 1.11 | 10.85 | 31 | 0 |
| `radio` | 1eebd2fe | 1 | 38.1 | 42.48 | 1.12 | 42.24 | 1.11 | 7.3 | 22 | 0.26 |
| `radio` | 1eebd2fe | 2 | 38.1 | 42.5 | 1.12 | 42.26 | 1.11 | 7.65 | 23 | 0.3 |
| `radio` | 1eebd2fe | 3 | 38.1 | 42.76 | 1.12 | 42.48 | 1.11 | 7.9 | 23 | 0.27 |
| `radio`, no loss | 0.3.1 | 1 | 26.67 | 29.43 | 1.10 | 29.14 | 1.09 | 11.45 | 41 | 0.04 |
| `radio`, no loss | 0.3.1 | 2 | 26.67 | 29.01 | 1.09 | 28.76 | 1.08 | 10.25 | 40 | 0 |
| `radio`, no loss | 0.3.1 | 3 | 26.67 | 29.01 | 1.09 | 28.89 | 1.08 | 10.55 | 42 | 0 |
| `radio`, no loss | 1eebd2fe | 1 | 26.67 | 29.63 | 1.11 | 29.44 | 1.10 | 7.35 | 31 | 0.39 |
| `radio`, no loss | 1eebd2fe | 2 | 26.67 | 35.23 | 1.32 | 33.24 | 1.25 | 7.45 | 29 | 0.28 |
| `radio`, no loss | 1eebd2fe | 3 | 26.67 | 32.46 | 1.22 | 32.23 | 1.21 | 7.45 | 29 | 0.64 |
| `errata` | 0.3.1 | 1 | 19.53 | 53.61 | 2.74 | 52.47 | 2.69 | 320.77 | 30 | 1.3 |
| `errata` | 0.3.1 | 2 | 19.53 | 42.26 | 2.16 | 40.82 | 2.09 | 214.62 | 29 | 1.78 |
| `errata` | 0.3.1 | 3 | 19.53 | 54.46 | 2.79 | 52.7 | 2.70 | 311.54 | 33 | 3.1 |
| `errata` | 1eebd2fe | 1 | 19.53 | 46.86 | 2.40 | 44.23 | 2.26 | 228.46 | 28 | 1.32 |
| `errata` | 1eebd2fe | 2 | 19.53 | 34.57 | 1.77 | 34.39 | 1.76 | 159.23 | 26 | 0.19 |
| `errata` | 1eebd2fe | 3 | 19.53 | 33.0 | 1.69 | 31.79 | 1.63 | 143.08 | 26 | 0.75 |
| `blackout` | 0.3.1 | 1 | 26.67 | 52.28 | 1.96 | 38.32 | 1.44 | 33.5 | 80 | 2.55 |
| `blackout` | 0.3.1 | 2 | 26.67 | 60.37 | 2.26 | 36.46 | 1.37 | 34.75 | 74 | 2.22 |
| `blackout` | 0.3.1 | 3 | 26.67 | 55.68 | 2.09 | 36.19 | 1.36 | 32.75 | 76 | 2.6 |
| `blackout` | 1eebd2fe | 1 | 26.67 | 47.58 | 1.78 | 37.56 | 1.41 | 28.25 | 76 | 1.67 |
| `blackout` | 1eebd2fe | 2 | 26.67 | 50.2 | 1.88 | 38.51 | 1.44 | 28.75 | 73 | 0.99 |
| `blackout` | 1eebd2fe | 3 | 26.67 | 53.83 | 2.02 | 37.85 | 1.42 | 30.5 | 72 | 1.9 |
| `school` | 0.3.1 | 1 | 32.0 | 50.39 | 1.57 | 49.96 | 1.56 | 41.33 | 62 | 1.06 |
| `school` | 0.3.1 | 2 | 32.0 | 49.35 | 1.54 | 48.86 | 1.53 | 38.67 | 62 | 0.32 |
| `school` | 0.3.1 | 3 | 32.0 | 51.09 | 1.60 | 50.99 | 1.59 | 38.0 | 58 | 0.58 |
| `school` | 1eebd2fe | 1 | 32.0 | 41.07 | 1.28 | 40.91 | 1.28 | 33.33 | 58 | 0.89 |
| `school` | 1eebd2fe | 2 | 32.0 | 47.9 | 1.50 | 46.38 | 1.45 | 33.0 | 51 | 1.12 |
| `school` | 1eebd2fe | 3 | 32.0 | 39.37 | 1.23 | 38.76 | 1.21 | 31.67 | 60 | 3.05 |
| `hangar` | 0.3.1 | 1 | 30.48 | 45.0 | 1.48 | 36.48 | 1.20 | 8.24 | 41 | 1.73 |
| `hangar` | 0.3.1 | 2 | 30.48 | 55.08 | 1.81 | 43.59 | 1.43 | 10.39 | 39 | 3.15 |
| `hangar` | 0.3.1 | 3 | 30.48 | 59.57 | 1.95 | 45.62 | 1.50 | 10.82 | 38 | 1.66 |
| `hangar` | 1eebd2fe | 1 | 30.48 | 46.53 | 1.53 | 39.28 | 1.29 | 6.91 | 34 | 0.12 |
| `hangar` | 1eebd2fe | 2 | 30.48 | 52.74 | 1.73 | 45.41 | 1.49 | 7.65 | 36 | 0.4 |
| `hangar` | 1eebd2fe | 3 | 30.48 | 47.45 | 1.56 | 43.39 | 1.42 | 7.35 | 35 | 0.14 |
| `regions` | 0.3.1 | 1 | 39.47 | 60.42 | 1.53 | 47.13 | 1.19 | 42.08 | 87 | 0.88 |
| `regions` | 0.3.1 | 2 | 39.47 | 69.47 | 1.76 | 55.75 | 1.41 | 48.75 | 84 | 1.11 |
| `regions` | 0.3.1 | 3 | 39.47 | 61.89 | 1.57 | 53.75 | 1.36 | 44.38 | 92 | 1.11 |
| `regions` | 1eebd2fe | 1 | 39.47 | 55.41 | 1.40 | 52.4 | 1.33 | 40.42 | 89 | 1.31 |
| `regions` | 1eebd2fe | 2 | 39.47 | 55.59 | 1.41 | 51.75 | 1.31 | 40.0 | 87 | 2.05 |
| `regions` | 1eebd2fe | 3 | 39.47 | 58.95 | 1.49 | 57.28 | 1.45 | 40.21 | 87 | 3.72 |
| `valley` | 0.3.1 | 1 | 42.77 | 55.54 | 1.30 | 28.36 | 0.66 | 68.75 | 43 | 0.24 |
| `valley` | 0.3.1 | 2 | 42.77 | 62.56 | 1.46 | 29.67 | 0.69 | 89.58 | 49 | 0.21 |
| `valley` | 0.3.1 | 3 | 42.77 | 58.84 | 1.38 | 30.41 | 0.71 | 88.33 | 50 | 0.29 |
| `valley` | 1eebd2fe | 1 | 42.77 | 61.07 | 1.43 | 26.98 | 0.63 | 55.83 | 33 | 0.58 |
| `valley` | 1eebd2fe | 2 | 42.77 | 68.1 | 1.59 | 30.69 | 0.72 | 65.42 | 33 | 3.04 |
| `valley` | 1eebd2fe | 3 | 42.77 | 62.06 | 1.45 | 32.11 | 0.75 | 52.5 | 34 | 0.38 |
