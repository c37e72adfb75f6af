# A cast kept to beacons that were not there

**Found by** the release's measurements. The bed's `radio` with no loss took 1.37 to 1.48 times the bound, where 5a6e004d took 1.13 to 1.25. The simulator gave 1.06.

**Cause.** A caster that believes in an access point's beacons sends 124 packets for each, which is a quarter of that channel or less. Traces of real runs on five busy cores showed
that belief in 3 of 8 runs, which then took over 4 times the bound. It lasts for at least 8 s, and that is about what the release's runs lost. Those runs were not traced.

| What members took for a beacon | Rule |
|---|---|
| Their own backlog. A peer that is behind reads 512 datagrams in a turn, and all bear one time | A period in which more than 144 packets came is a vote for no beacon |
| One stall, if it was most of the time since the last | It takes two such periods, of one length |
| The caster's own pauses, once it believed. The queue that it built between them drained in each, which passed for an overflow. One run stayed there for all of its 105 s | Where unicast shows that packets do not wait, a falling delay is no sign |
| A run of lost calls in a probe. The cast then seemed slower than unicast, and was not tried for two minutes | A silence counts only if the missing calls cannot explain it |

**Gain.** In eight alternate pairs with 20 MB, two runs before took over 4 times the bound, and none after took over 1.64. The last rule came later. Six simulated laptops that lose 30% in
runs of 64 took 1.57 times the bound over 20 seeds, and 4.9 at worst. With it they take 1.18 and 1.31. Nine of ten dozing fleets moved by 0.03 or less or got faster, and one went from 1.64 to 1.75.

**What failed.** We suspected segmented sends, sparse mixes and longer symbols, and none was at fault. At first a period with too many packets was only left out.
The short ones that remained then agreed by chance, and runs of losses made a beacon of 106 ms. Stalls of the caster's network did not show the fault in the simulator.

**Tests.** `BeaconFinder.TakesNo…` and `BunchTimer.TakesNoRunOfLostCallsForABeacon`.
