# A yardstick that cannot be lucky

## The problem

The speed tests asserted tight limits on seed 1. A review ran them on nine other seeds with the product unchanged, and seven
failed. So a red test said little about a change, and a green one hid misses: on 40 seeds, the gateway's handover and the
relay box both missed their limits on more than a tenth.

## Options

| Option | Why not, or why |
|---|---|
| Wider limits on one seed | Loses the small regressions, and keeps the luck |
| The same seeds, compared pair by pair | Any change deals the dice afresh, so the pairs are not pairs |
| A rank test on all values | Finds a shift of the body, and is blind to the one peer that crawls |
| **Each old limit on most seeds, and three statistics against a stored spread** | Chosen. It keeps what the tests demanded, and watches the tail |

These were reasoned, and only the last was built. The baseline has 40 seeds, and a run has 20. A run costs about 2,850 processor
seconds, which is 96 s on 32 cores.

## What went wrong

- **Nine seeds in ten was not as strict as five seeds of five.** The check in [changed-tests.md](changed-tests.md) found that, and
  that a figure which was not a number passed everything. Both are mended.
- **The first baseline was taken too late,** after the swarm's split and the new wire, so it is not 0.1.0's. The split has its own proof.
- **The bar is coarse.** A median must pass the baseline's 90th percentile, so a loss of 1% seldom shows.
- **One limit is held only at the median:** a starved peer's useless packets pass 2% on a fifth of the seeds, in the first baseline too.
- **The rule for the worst fires on rare old faults.** One seed in 200 starves a TCP flow that was there first. The code of the first
  baseline did not in 200, which is too few to tell whether it is new.

## Which mechanisms of scheduling earn their place

Forty-four were removed one at a time. The unit tests caught 7. The other 37 ran on ten seeds of seven kinds of fleet, the
tail, relaying and three site cases. Figures are means, before and after the removal.

| Removed | What changed |
|---|---|
| Helping a late piece | Uneven uplinks 1.30 to 1.97 times the bound; thin links 2.75 to 3.49 |
| Children take turns | Thin links 2.75 to 3.73 |
| Caution in recoding | Useless packets on a chain, 2.1% to 6.4% |
| Splitting a need among parents | Useless packets 1.1% to 1.9% |
| A quiet parent counts as late | The tail after a parent trickles, 1.9% to 4.4% of the time |
| A followed segment counts for less | Delivered behind thin sources in 45 s, 25% to 14% |
| Near parents first | Camps by satellite 1.20 to 1.25 |
| An eager ending | 2.8% slower on six fleets with 24 MB, with a third fewer useless packets |

Fourteen more matter only when something is unusual, such as a stalled parent or a failed hash, and got unit tests.

We guessed that the quota's surplus of 0.4 packets was dead: without it the time was the same, and a fifth fewer packets were useless. On 20
seeds, though, the tail after a parent trickles then missed its limit five times. It stays.

These twelve showed nowhere, and are neither listed in `sim/matrix/mechanisms` nor deleted yet. Most serve the present rate control's way of
finding a link's rate, so they should be measured again with [its successor](../net/second-rate-controller.md).

| Removed together, on six fleets with 24 MB and eight seeds | Time |
|---|--:|
| Ending overtaken requests, the pace of a followed piece, the rarest orphan, checking that a suggestion has not spread, counting useless packets, the proven rate (and the surplus) | 1.003 |
| Six first parents, exploring, shedding parents, recruiting by cost | 1.014 |
| Suggesting segments | 1.012 |
| Recruiting when hungry | 1.012 |

Two removals made one figure better. Without giving up on a dry holder, or without letting a quiet piece wait for a whole holder,
a fleet behind thin sources got 35% of the bundle in 45 s and not 25%. Each guards against a stall elsewhere, but that gap is worth a look.

## A tenth of a second on the flat fleet

After the new wire and membership, the bed's `field` read 1.16, 1.17 and 1.12, against 1.12 three times. The median peer was only
0.12 s later in 40.5. The bed records no completion from about 41.0 s to 42.2 s, so a small loss reads as a large one.

| Simulated, ten seeds or as given | Median peer, s | Last peer, s |
|---|--:|--:|
| 0.1.0 | 40.40 | 40.81 |
| After the changes | 40.46 | 40.95 |
| Half the share for news | 40.39 | 40.82 |
| A report for 30 packets, not 20 (four seeds) | 40.49 | 40.85 |
| Both (six seeds) | 40.50 | 40.92 |
| At most 7 parents, not 10 (four seeds) | 40.53 | 40.92 |

Half the share everywhere cost a large site 0.01 copies, past its limit. Outside sites only, it let two false holders cost a fleet at 4 Mbit/s
1.53 times its clean time, where 1.5 is allowed. So the share falls only outside sites, and only once news has 10 kB a second.
On the bed, alternately with 0.1.0, the last peer then took 40.86, 40.82 and 41.03 s, against 40.91, 40.86 and 40.89.
