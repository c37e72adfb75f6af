# A gateway that lags

## The problem

Members on a cast did not stand for election, and the election knew only uplinks and hearing. So a gateway with little processor time, a slow disk or a cap kept its job,
and its camp took two to three times as long. But at full size all 20 laptops of a camp share one starved host, and there a change gains nothing.

## The rule

Each peer knows the share that it uses of the scarcest of its processor, its disk's queue and its cap.

- A gateway **lags** if that is over four fifths, while it delivers under four fifths of what its link would bring, for two seconds. It delivers the less of what it fetches and what it casts.
- Another member lags if it uses a fifth, since the job costs about four times as much as listening. So in a camp of equals nobody stands.
- Those that lag rank after all that do not. The old gateway works on until the new one casts.
- A successor is held against what it was fed, not against the link. So if the estimate was wrong, equals change once.
- If the successor delivers far less, the old gateway [takes the job back](../../bugs/gateway-gave-way-to-a-thin-link.md), and is then held against what it was fed. Otherwise it stays out for two minutes, and for eight after a second time.

A deaf caster, which used to resign by a rule of its own, now lags. So does one on the air that fetches far faster than its trains went, since only a thin uplink of its own explains that.

## Figures

Simulated: twelve laptops with links of 60 Mbit/s that lose 30%, and 160 MB. The first to start is the gateway. It is the median laptop's time in seconds, over three to six seeds, and one seed for most of "before". A healthy camp takes 34.5.

| The first laptop has | Before | After |
|---|--:|--:|
| A tenth of a core | 82 | 36.8 to 39.5 |
| The same, and the others two fifths | not run | 36.8 to 39.4 |
| A fifth of a core | 40 | 35.6 to 36.4 |
| A disk of 1.5 MB/s | 86 | 35.9 to 40.8 |
| `--up` of a third of the link | 100 (an early build that never gave way) | 37.6 to 38.3 |
| An uplink of a third | 100 (the same) | 39.0 to 39.3 |
| The same, as all the others have | 100.4 to 100.9 (the same) | 100.9 to 101.2 |
| `--down` of a third | not run | 37.4 to 39.0 |
| 16% of a core, as all the others have | 49.9 to 53.8 | 49.9 to 52.1, with no change of gateway |

About 2.5 s of the cost pass before the gateway is sure, and 1 s in the election. The cast itself has no gap. On real processes, with 5% of a core and links of 100 Mbit/s, the job moved after 7.5 s
and the camp took 1.20 times the bound (one run). Thirty fresh crowds of `bench/uneven` were as before: the median 1.24 and 1.24, the worst 1.77 and 1.77.

## What failed

| Try | What happened |
|---|---|
| Strain alone as the sign | On rented machines, gateways that filled 98% of their links were strained for over half of the time. So the link's rate, by the spacing of packets, is the yardstick. It read 12.5 MB/s for a true 12.5 on real sockets. The simulator reads far too much for a host that is short of time |
| Resigning, as the first prototype did | Not built again. It leaves the link idle while the others notice and elect |
| The successor fetches while the old cast still runs | It met that cast's queue on its own link, ended its start at a tenth of the rate, and stayed there for 5 s. 42.7 s against 35.6 |
| A thin uplink counted at once | `casting_gateway`, whose uplinks are all thin for 4 s, changed gateway for nothing: 1.50 against 1.35. It must now last 1.5 s more, and ends once the cast outruns the train |
| Judging by the load of the moment | On real sockets a box took the job back between two stalls of its disk, since it took its own low rate for the camp's. A sound disk's short queue also passed for a fifth of its means. The slow disk's script took 85, 86 and 116 s, the last beside two other scripts on three cores. The square of the queue was too lenient with a slow disk: 51 s on one seed |
| A probation of 15 s for the old gateway | A wired box emptied its disk's queue as a listener, seemed fit, and took the job back |

Four older faults showed once the job moved more often. Each stopped a hand-over for seconds, or for good.

- A member's farewell on the LAN stayed on the lists as a candidate with a score of 0. It is now a last resort.
- A gateway that fell off the list stopped speaking, so its members went back to deferring to it.
- A displaced caster kept a sixteenth of its strength, which beat a successor whose train was timed badly. The camp then had two gateways, and the new one never cast.
- A capped gateway's cast left nothing of the cap for its words.

## A cast that went by luck

One simulated camp in 16 took 1.4 to 1.8 times the bound, and the rest 1.16. Its gateway probed a moment later than the others, when unicast already carried more than one link. So it took the LAN
for a switch, where a cast must gain threefold, and paused for 14 s. That bar protects bystanders from a fast cast. A gateway's cast is no faster than the site's link, so it no longer applies there.
The last camp of three seeds now takes 1.20, 1.20 and 1.36. The first of those took 1.53.

## Still open

- A caster whose own downlink is thin [lags now](../../bugs/gateway-with-a-thin-downlink-kept-its-job.md), unless its way in has jitter or it [may be wired](../../bugs/sound-box-blamed-its-own-downlink.md).
- A wired caster with a thin uplink does not lag either, since a slow channel looks the same.
- The death of a gateway costs 2.3 s: 1 s of silence, 0.7 s for the election and the probe, and the new gateway's start.
- The start was not changed. One camp of real processes with 10,000 files had data after 0.8 s, and reported none saved until its third second. So the full-size run's 5.1 s probably include about 2 s of that.
  In the simulator, 100 camps filled their links after 3.3 s. The eight camps that waited over 10 s were not reproduced.
