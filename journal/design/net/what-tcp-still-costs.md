# What TCP still costs, and what is left of `valley`'s regression

## Promise 5 over TCP

One laptop fetches from three sources at 10 Mbit/s, with real processes on the link bed. The loss is in both directions. Times are seconds.

| Round trip, bundle | No loss | 30% loss | Ratio of the means | Copies that arrived, without and with loss |
|---|---|---|--:|---|
| 100 ms, 40 MB | 38.6 | 56.6, 59.9, 61.0 | 1.53 | |
| 100 ms, 160 MB | 142.4, 145.1 | 212.7, 215.5 | 1.49 | 1.08 to 1.09; 1.13 |
| 600 ms, 40 MB | 46.8 | 76.5, 76.5, 79.6 | 1.66 | |
| 600 ms, 160 MB | 157.7, 159.1 | 259.0, 267.8 | 1.66 | 1.13 to 1.16; 1.25 to 1.29 |

The loss itself costs 1.43, which leaves 5%. At 600 ms, 11% more bytes arrive than without loss, and that alone makes 1.58. They are most likely segments that the kernel
sent again because their acknowledgments were lost or late: each of up to 72 connections has only a few in flight. With fewer connections, more of the link stands
behind stalled ones ([the earlier page](streams-over-tcp.md) has those runs). So the promise is not met there, and we know of no setting that would meet it.

`TCP_THIN_LINEAR_TIMEOUTS` gained nothing with 40 MB: 59.3 to 62.3 s at 100 ms, and 76.9 to 81.5 s at 600 ms.

## Two more false alarms

| Alarm | The rule now |
|---|---|
| A path that lost 63% with no queue passed for a policer. One of `valley`'s gateways then spent 44 s on TCP | A policer must also favour the start of a batch, or hold the rate under a twentieth of what the packets' spacing shows |
| Idle laptops and members dialled TCP after three lost pings | One who has outsiders and fetches nothing from them waits 10 s longer |

Neither gained time: `valley` took 1.39 before and 1.41 after, on 24 simulated seeds. They spare the first contacts needless connections.
The skew alone missed real policers that drop a sender's batch whole.

With nftables as a real policer, of six settings three turned to TCP within 15 s, both before and after. One more did so before, and was slow there. The rest stayed on UDP
for the 45 s of the run. That is a known issue now.

## A slow first handshake

Sixteen peers that start cold behind `errata`'s dish fill its uplink with handshakes for 10 s, so several try TCP. With 1 MB, as the last peer over the bound:

| | With the fallback | Without | Runs of each |
|---|--:|--:|--:|
| Real processes | 2.96 | 2.71 | 6 |
| Simulated | 2.87 | 2.31 | 20 |
| Simulated, with three round trips to open a stream ([patch](what-tcp-still-costs-opening.patch)) | 2.53 | | 20 |

Release 0.3.1 takes 2.52 in its simulator. So the simulator overstates this cost, since its streams open at once. The patch was not taken, because two tests' times rest on that.
A peer that has heard nothing cannot tell a slow path from a blocked one, and to wait longer would slow every start by TCP.

## `valley`

| Simulated means, seeds 401 to 424 | Last peer |
|---|--:|
| Release 0.3.1 | 1.375 |
| Today | 1.418 |
| Grants take no heed of a parent's promise | 1.406 |
| No sparing of equals, no rule against detours, and thin flows' drops count | 1.419 |

The error of each is about 0.016, and seeds 301 to 324 gave 1.368 and 1.407. So 3% is left, and its cause was not found. With no fallback at all, eight seeds took 1.41.

A trace did show sources with 200 Mbit/s holding themselves to 3. They take the west's queue for their own, although the flow to the east meets none.
We let any flow that had been heard through an empty queue overrule the rest ([patch](what-tcp-still-costs-calibrated.patch)). That made things worse: `valley` 1.44 on 16 seeds,
and a small `blackout` 1.87 against 1.79 on six. Probably the sources' mistake is what keeps the teams of a region from overfilling their shared link.
