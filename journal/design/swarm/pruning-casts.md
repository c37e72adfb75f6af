# What casts no longer need

## The problem

Casts had gathered rules over several rounds, each for a case of its day. Later work, such as the unicast lane, may have made some needless.

## The test

Each rule was switched off in the simulator, on seeds of `bench/uneven --crowds` from 11001 that have no correction. The figures are geometric means of last over bound, one run for each seed.
One seed moves by about 0.1 when the dice are dealt afresh, so a mean moves by about 0.005.

| Without | 28 awake fleets: 1.231 | Verdict |
|---|--:|---|
| Skipping the test of unicast where members miss different calls | 1.231 | Kept for now. Without it `Urgent.GoesFirstThroughAGatewayAndItsCast` fails by 0.005 on its five seeds, though 25 seeds were no worse |
| Repairs by unicast where few ask | 1.236 | Deleted. Its gain was under beacons, where the lane now does it |
| A quick return to the proven pace | 1.247 | Kept |
| Repairs that take turns with first passes | 1.240 | Kept |
| Votes on first passes; leaving out a deaf member's counts | 1.235 each | Kept, since few of these seeds have their cases |
| Spare packets; a deaf gateway resigning; an early second probe | 1.231 to 1.232 | Kept for beams, gateways and small crowds, which these seeds do not test |

| Without | 23 dozing fleets: 1.435 | Verdict |
|---|--:|---|
| The lane giving a common blob back to a busy multicast, at a price | 1.432 | Deleted. Three crowds of 70 to 110 and `shelter` did not show it either |
| Giving any blob back, even to an idle multicast | 1.575 | Kept |
| The beacon's period from the probe's calls | One fleet unfinished, and one 15% slower | Kept |

## The lane

A cast under beacons was given up as slower than unicast after 4 s, while its lane was still growing. One fleet changed its caster four times.
A cast whose lane is open now counts as paying. By itself that took 24 dozing fleets from 1.449 to 1.416, and that one from 2.51 to 1.52.

| Idea, on top of that | Result |
|---|---|
| The lane grows by 10% again after four beacons with no queue | 1.426 |
| It also starts at 0.4 of its room, and not 0.15 | 1.418 |

## What is left

- Where 128 packets take longer than a beacon, three of 26 fleets settled on twice the true period, which costs up to 40%. The caster's own pauses then confirm it, and only a trial of half could tell.
- A gateway that fetches over the air keeps a queue there, and its cast falls to a tenth of the channel until the fetch ends. Members with slow links then idle. Seed 11027 takes 1.53 for that.
- `shelter` takes 1.49 to 1.53 on three seeds, against a goal of 1.45. That was without the first rule above too. Before these deletions, six seeds took 1.40 to 1.56.
- On 30 fresh seeds from 11201, the median, 90th percentile and worst were 1.32, 1.52 and 1.61, where e70d9b1f gave 1.28, 1.45 and 1.71. So the goals of 1.2 and 1.5 are missed, and the usual fleet has gained nothing.
  The two dozing fleets that seemed slower took the same with and without these deletions, over five deals each.
