# Judging uneven fleets

**The problem.** With rates from 0.5 to 300 Mbit/s in one fleet, the slowest peer sets the bound, and the last peer's
ratio says nothing about the rest. On the first working swarm, seed 1 was at 1.14 times its bound overall while a class
with 14 Mbit/s took 21.2 s where its links allowed 6.9 (simulated).

**Choice.** Each class is also held to the bound that it would have if the other peers only helped. A bundle sized for a
slow peer's minute can be a fraction of a second for a fast one, less than a handshake, so the class is allowed 2 s and
ten round trips to start. Each class's figure assumes that it has the sources to itself, so not all can reach 1 at once.

The generator works out the bound itself, to size the bundle. On seeds 1 to 500 it equalled the link bed's. The tightest
cut was a peer's downlink 280 times, a site's downlink 123, the sources' uplinks 44, a radio channel 41 and all uplinks
together 12. Bundles ran from 2.6 to over 600 MB, and the median fleet had 32 hosts.

**What failed.** The account of time above the bound first took `start` and `end` from the last peer's progress in every
scenario. Behind a site's link that counted some seconds twice, since the link was carrying extra copies meanwhile, and
`idle` came out at -13%. There the account now uses the link's bytes alone.
