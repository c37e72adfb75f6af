# Links in the simulator, and whether they are true

## The problem

The simulator of 0.1.0 had drop-tail queues of a fixed rate, a NAT that only filtered, no multicast, and clocks that all
ran at one speed. The link bed showed faults that it therefore could not: a policer flooded, a third of all bytes dropped
on rough links, and updates slowed by drift. Rate control, casts and reaching laptops behind NAT each need thousands of
runs, which only the simulator can give. So it had to read the bed's scenarios and give the bed's answers, within 5%.

## Agreement with the bed

The product is 0.1.0 (9f02417) on both sides. For the simulator, that is its source with the links of 64775f4 and the
three corrections below. Simulated figures are medians of seeds 1 to 5, with the range. The bed's are its earlier
published ones, and were not taken again: those marked † are medians of a few runs, and the rest are single runs. The
two draw different start times, event targets and points in a recording from one seed.

| Scenario | Last over bound: bed | Simulator | Gap | Other figures: bed; simulator |
|---|---|---|---|---|
| `field` | 1.12† | 1.115 (1.11 to 1.12) | 0% | useless 0.7%; 0.7% |
| `field loss=0`, 3 seeds | 1.12† | 1.122 (1.12 to 1.12) | 0% | useless 0.1%; 0.1% |
| `satellite` | 1.26† | 1.258 (1.25 to 1.28) | 0% | useless 1.5%; 1.5% |
| `satellite loss=0` | 1.31, 1.32 | 1.301 (1.30 to 1.32) | -1% | useless 0.2%; 0.2% |
| `camps` | 1.23† | 1.196 (1.19 to 1.23) | -3% | useless 0.7%; 0.7% |
| `camps loss=0` | 1.33† | 1.343 (1.23 to 1.41) | +1% | useless 1.4%; 1.4% |
| `churn` | 1.49† | 1.511 (1.41 to 1.63) | +1% | useless 0.7%; 0.7% |
| `lte` | 1.14 | 1.129 (1.12 to 1.16) | -1% | worst over own 1.49; 1.55. Wait **146 ms, and 451 in another series; 270** |
| `starlink` | 1.36 | 1.313 (1.09 to 1.40) | -3% | |
| `rough` | 1.17 | 1.157 (1.14 to 1.20) | -1% | dropped 35%; 35%. Wait 198 ms; 201 |
| `uplinks` | 1.29 | 1.271 (1.23 to 1.35) | -1% | dropped 4%; 4.4% |
| `posts` | 1.30 | 1.327 (1.22 to 1.40) | +2% | worst over own **1.59; 1.51** |
| `origin` | 1.27 | 1.283 (1.24 to 1.74) | +1% | |
| `thin` | 3.62 | 3.735 (3.67 to 3.87) | +3% | dropped **51%, and 47 in another series; 45%**. Wait 1,390 ms; 1,409 |
| `radio multicast=false bundle.mb=10` | about 1.14 | 1.142 (1.13 to 1.15) | 0% | dropped 48%; 48% |
| `radio bundle.mb=10` | 45 | 45.7 (45.3 to 45.8) | +2% | |
| `wifi` | 4.61 | 4.574 (4.57 to 4.68) | -1% | dropped 38%; 38% |
| `teams`, 3 seeds | 14.2 | 13.54 (13.3 to 14.0) | -4.7% | |
| `beam`, 3 seeds | 19.4 | 19.41 (19.2 to 19.7) | 0% | |
| `weak` | 2.93 | 2.711 (2.70 to 2.80) | **-7%** | ms of CPU for each MB 19.6; 20.4 on one seed |
| `update`, 9 seeds | 2.44 | 2.70 (2.17 to 3.01) | **+11%** | |

So 19 of 21 times agree within 5%. Every bound equals the bed's to the digits that it publishes, except on `lte` and
`starlink`, where it depends on the random starting points. 0.1.0 sends no multicast, so the table says nothing about
that part of the model, nor about regions and NATs, which the bed lacks. Those have only tests with bare datagrams.

Three shared channels were then run on the bed with 0.1.0, `multicast=false` and small bundles, once each on idle cores:

| Scenario | Bed | Simulated | Difference |
|---|--:|--:|--:|
| `wifi bundle.mb=16` | 1.20 | 1.200 | 0% |
| `beam bundle.mb=8` | 1.78 | 1.666 | -6% |
| `teams bundle.mb=8` | 1.89 | 1.709 | -10% |

One run on the bed cannot say whether the last two are chance or the model.

## Three gaps and their causes

The new queues agreed at the first try. All three large gaps were in what the hosts do.

**`thin` read 3.37, and the bed 3.62.** With real payloads the simulator gave 3.70, so hollow packets were the cause.
We guessed at the null cipher's handshake, at the sizes of segments, and at pages being metered as full symbols. All were
wrong. By 125 s, hollow fleets had 24 to 27% of the bundle with either cipher, and real ones 17 to 21%. The hollow store
with full-length payloads gave 20 to 21%, which cleared the store. The link layer checks that large datagrams get through,
and after a miss it sends a filler of full size. It had only ever seen short hollow datagrams, so it never checked, and on
64 kbit/s those fillers matter.

Telling the link layer the missing length fixed it (3.735), and is what the table used. The simulator instead keeps the
length true (0cb78e0): a hollow message has a symbol of zeros, which is cut out in flight and put back on arrival. Then no
part of the link layer knows of hollow packets, and the next mechanism that looks at a length cannot be fooled. That costs
instructions, counted by Cachegrind for `flat.toml` with 12 peers and 8 MB:

| | Millions of instructions |
|---|---|
| Short hollow datagrams | 1,572 |
| True length, and the checksum tests each block of 64 bytes for zeros | 1,866 |
| True length, and one comparison skips the zeros (04145de) | 1,762 |

The first row is of a slightly earlier product.

**`update` read 1.70 on three seeds, and the bed 2.44.** The simulator made a few long edits and moved one file. The bed
rewrites blocks drawn evenly from all files, so most edits hit small files, and it moves a twentieth of the files. That
dirties many more segments for the same new bytes. With that shape (da4b751) the median is 2.70. The bed's one run lies
within the simulator's range, and more runs of the bed are needed to tell whether a gap remains.

The simulator also used to restart every peer just before an update, and the bed does not. That would have hidden the
fault of drifting clocks, which needs a connection that has stayed up.

**`weak` read 1.08, and the bed 2.93.** A host with a CPU limit paid 4 us for each datagram. At 100 Mbit/s the daemon was
measured at 17 ms for each MB that it receives, and 6 ms more for serving about 0.8 of a copy. That gives 6 us for a
datagram and 11 ms for each MB received, which were not fitted to `weak`. They give 2.71. We guessed that the rest came
from how the bed limits a process, or from the daemon's use of the kernel's time stamps. Both were tried on one seed, and
both went the wrong way, so neither was kept:

| | Last over bound | ms for each MB |
|---|---|---|
| A steady share of a core (kept) | 2.71 | 20.4 |
| Stopped and continued, checked every 5 ms | 2.53 | 19.1 |
| Arrival times, and 512 datagrams in a turn | 2.50 | 18.6 |
| Both | 2.50 | 18.4 |

In the simulator the time is just what the processor needs. The bed's 19.6 ms for the median peer would need 2.57, so
there the last peer either cost more or idled for an eighth of the time. We did not find out which. The two costs describe
0.1.0, and must be measured again whenever the daemon gets cheaper.

## Design

Only the chosen way was built in each of these.

- **A region is a site with sites in it.** One tree serves any depth, and events, meters and bounds need no second kind.
  It is crossed in the serial pass between windows, as the sites' links were.
- **Each host has its own part of a NAT's table.** One table for a site would be shared between threads, or would put
  every datagram through the serial pass. Instead a port's remainder by the number of hosts names its owner. So a sender
  can find the receiver without the table, and a run is still the same on any number of threads. The price is that a NAT
  never runs out of ports.
- **Hosts behind every NAT have the same inside addresses.** Unique ones would have been simpler, but would forgive a peer
  that passes an inside address to another site.
- **A beacon holds multicast before it takes its airtime, and its burst has room of its own in the queue.** At first it held
  packets afterwards, so that 100 ms of them would not overflow a queue of 50 ms. That hid the limit of 128 packets, and the
  wait that a burst causes for unicast.
- **The least airtime is found by search.** It is convex in the amount that is cast. Trying its corners was enough only until
  beacons and access points added more of them.
- **Synthetic traces are made by code.** A file with a line for each packet would be a megabyte. Their numbers are
  plausible, and were not fitted to a recording.

With the same product, the new network takes 4% more instructions than the old on `flat.toml` (1,336 million against
1,282), and 3% more on `sites.toml` with 4 peers a camp and 4 MB (1,863 against 1,803).

## What it found

A pair with 40 MB, 20 Mbit/s and 30% loss idled for two hours before an update. With no drift, or with the receiver's
clock 20 ppm slow, 0.1.0 took 25 to 27 s. With it 20 ppm fast, none of three seeds had finished after 3,000 s. Since a
neighbour's clock is forgotten after a silence (9b84ff9), all three cases take 25 to 28 s.

With drift, idle hours and NATs that forget and rebind added (d64e5bb), seeds 1 to 1,000 of the fault suite passed.
