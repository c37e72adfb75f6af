# Clumps of packets, and many parents

## The problem

In [the full-size run](../testing/where-the-time-goes.md) the median gateway filled 88% of its link, though 40 camps had filled 96%. I guessed then that gateways
all stand at one front. A model that studied it in the simulator found that guess wrong, and found the same 88% once networks stood still for moments. It had two remedies,
and neither had been tried on a real network.

- From 16 flows on, `Gauge::read` took their *median* delay for the queue. That was meant for an uplink's crowd, but a gateway in a large fleet has over 16 parents.
  A busy network holds up most flows at any moment, so the gateway saw a queue that its link did not have.
- A downlink keeps a longer queue only while it fills under 85% of its link, so it settles just above that.

## What real machines said

There were 90 camps of three, each on a machine with two cores, 60 ms apart. Links had 300 Mbit/s and lost 30%, and three sources sent 330 Mbit/s each. That cost 26 core-hours.
With the code as it was, gateways filled 91% and used all that they granted. **So the cause is in rate control.** In a second run, each 15 gateways had another rule.
The figures are of the middle of a bundle of 1.8 GB, in one run. The link allows about 24.9 MB/s.

| A downlink's rule | The median gateway saves, MB/s | Mbit/s that it counts | Time with a margin cut by overflow | Simulated, of 40 Mbit/s |
|---|--:|--:|--:|--:|
| As it was | 22.8 | 278 | 0% | 35.0 |
| **The least delay of its flows** | **24.2** | 294 | 2% | 36.6 |
| That, and 45 ms of queue while it fills under 97% | 24.1 | 296 | 14% | 38.9 |
| The least delay, and a margin that grows by the time for which the link was idle, up to 50 ms | 24.3 | 295 | 22% | 39.0 |
| That, going by the best batches' rate | 23.9 | 296 | 6% | |
| That, up to 70 ms | 23.9 | 298 | 25% | |

The simulated fleet had 20 camps, whose networks stood still for up to 40 ms in every 80.

**I expected the growing margin to win,** since it is the one rule that measures what is wanted, and the simulator agreed. On real machines it saved nothing more, and
overflowed the queue. What it added to the count was packets that the queue dropped. In the simulator its last camp also took 41 s, against 37, in one run that I did not trace.
So only the first change is kept. The others are in [a patch](clumps-and-many-parents-margins.patch), with the trace.

## What else the trace showed

- Gateways had 22 to 28 parents, and their memory for open segments was full for a quarter of the time.
- Their loops were working or waiting for a core for over 88% of the time in over half of all seconds, and that did not lower their rate.
- Half of their readings of the link's rate were far too high. A loop that is stopped for 20 ms finds more datagrams than one turn reads, and gives the rest one time of arrival.
  So a rule that goes by that rate has little to go by on a busy machine.

## What is left

Where a whole network stands still for a quarter of the time, a downlink fills 92% (simulated). No machine that we measured did that.
