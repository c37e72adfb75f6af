# Metered links, allowances and hours

## The problem

`--metered` only chose among one machine's uplinks. A laptop whose only uplink was a tethered phone could be elected to fetch for its whole camp, and
served other camps too. Nothing limited the total for a day.

## What was built

- **A last resort for the site.** A candidate for gateway has one more bit, which ranks it behind all others. A stranded member sets it too, so a
  metered link that works goes before a free one that is dead. A metered member waits 2 s for a free one to stand, and stands as an equal if the site
  has brought nothing for 20 s.
- **Nothing for other sites.** To outsiders, its versions look empty. What was published on that machine is exempt, or a publisher in the field could
  never deliver.
- **The allowance** is a set of sums that only grow and that end after a day. Members merge them, so no machine owns the count.

## Options for the day's end

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Midnight by the machine's calendar | Each jump of the clock gives a new allowance, and members disagree on the day |
| 24 hours of running time | It is safe, but a camp that is on for 8 hours a day gets a third of its allowance |
| A numbered day that the site agrees on | A newcomer or a restored disk must be told apart from a member that is ahead |
| Sums that end after 24 hours of running time, or sooner by a calendar that an outsider bears out | Chosen. Members of one camp may all have lost their clocks in one power cut, so they are no witnesses |

Hours go by the same date. While nobody bears it out, it carries on from the saved one and never goes back. A laptop with a dead clock battery
therefore reaches its hours after at most a day of running.

## Measured

Simulated, on one seed: four laptops behind a link of 4 Mbit/s with 10% loss, and 12 MB (`tests/sim/metered_test.cpp`).

| Case | Result |
|---|---|
| Three metered, one free | The metered links carry no data |
| The free link dies after 8 s | All finish at 35 s |
| The same, in the first version | 266 s. Once the stranded member was fed it no longer counted as stranded, and took the job back. Now it stays so until an outsider answers |
| An allowance of 4 MB | 4.08 MB arrive, and the source sends 4.52 MB. Four restarts with clocks two days off add nothing |
| Waiting for its hours | The camp and the source trade 48 kB an hour |

## What remains

- Only packets that arrive are counted, so a provider that bills before the loss charges more.
- A site's members learn of each other's spending up to a quarter of a second late, and requests that are under way end a round trip late.
- A broadcast that the operator has ordered with `--broadcast` is not bound by hours.
