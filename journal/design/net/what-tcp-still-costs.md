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

### Where the link's time goes

That guess about repeated segments was wrong. A later rig passed the packets between two namespaces by tun devices, with 10 Mbit/s, a queue of 200 ms and loss in both directions,
and told new segments from repeated ones by their numbers. One laptop fetched 100 MB from three sources. The shares are of the link's time between 10 and 90% of the run. The machine was busy.

| Round trip, loss | Seconds | New | Repeated | Idle | Dropped at the queue | New bytes over the bundle |
|---|---|--:|--:|--:|--:|--:|
| 100 ms, none | 91 | 100% | 0 | 0 | 89% | 1.09 |
| 100 ms, 30% | 140 | 69% | 1.2% | 0 | 32% | 1.12 |
| 300 ms, none | 98 | 98% | 0 | 2% | 92% | 1.14 |
| 300 ms, 30% | 145 | 68% | 0.9% | 2% | 34% | 1.16 |
| 600 ms, none | 102 | 95% | 0 | 5% | 96% | 1.14 |
| 600 ms, 30% | 162, 163, 172 | 66 to 67% | 0.7% | 3 to 5% | 30 to 36% | 1.20 to 1.27 |
| The same, 300 MB | 455 | 67% | 0.7% | 4% | 32% | 1.21 |

So TCP itself does not forbid 1.5. With 200 plain connections under BBR, 68.2% of the link was new at 600 ms, which is 1.47, and with 72 it was 65.8%. With 32 under CUBIC it was 4.9%.
Two things are ours:

- **The lanes overflow the queue.** That adds to the loss, so more lanes stall for 12 s and are closed, with all that had arrived behind their gaps. Under `--down 7mbit`, which just fills the link, 1% was dropped and 1.16 copies came.
- **The start takes about 16 s with loss, and 7 without.** TCP, TLS, WebSocket, the link's handshake and the index follow each other. That alone uses up the 5% of slack in any run under three minutes.

| Attempt | 600 ms, 30% | Why it was not taken |
|---|---|---|
| A window over a stream's lanes that aims at a short queue (`WIN=0.1` in [this patch](what-tcp-still-costs-knobs.patch)) | 150, 151, 154, 155, and 104 without loss. Under 4% dropped | At 100 ms it took 199 s, since lost acknowledgments pass for a queue. It would also give way to any other TCP |
| The same, but it opens when it cannot empty the queue ([patch](what-tcp-still-costs-window.patch), with `NOQ=1 PAT=20`) | 167, 167, 168. An earlier form took 159 to 166 | One stream that opens spoils it for all three. At 300 ms the run without loss took 121 s |
| A lane may stall for 30 s, and a packet for 16 | 159, 160, 171 | No clear gain |
| The same, and a lane with 48 segments behind a gap gets no more | 157, 158, 159 | The middle of the run is 1.43, but the whole is 1.56, and a dead path is noticed 18 s later |
| Only that limit, of 48 or else four times a lane's mean flight | 162, 165, 166. With 300 MB 445 and 450, against 278 | No clear gain |
| `TCP_QUICKACK` after each read | 174 | No gain |

**The promise is still broken at 600 ms (1.6), and marginal at 100 and 300 (1.54 and 1.48).** The first attempt shows the way. It needs a better sign of a queue than the kernel's smoothed
round trips. The receiver has one, in the least delay of recent packets, and could set its grant by that.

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
