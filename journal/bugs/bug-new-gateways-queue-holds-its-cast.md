# A gateway's own queue held its cast at whatever rate it had

Found in the rehearsal of the full-size run, with real peers. Camps of 20 and 39 laptops got 4 to 8 MB/s of a possible 17.5, with the machine a fifth busy.
In one camp the cast stood at 2,400 packets a second for 18 s, while its caster fetched 12,000.

A caster takes half of any growth of the round trip for a queue that its members cannot see, since those who join behind a standing queue take it for the path.
A gateway that fetches at its own link's rate keeps 25 ms of queue there, and its members' reports wait in it. Half of that, less the allowance, is 4.5 ms:
just the controller's target. So the controller was content at any rate. It never drained, which is how it finds out that a delay is not its own.

The round trip now counts only where the caster has nothing left to fetch. That is how casts beyond a LAN already went.

| | Before | After |
|---|--:|--:|
| One camp of 16 real peers at 150 Mbit/s, one run each on busy cores | 24% after 60 s (bound 38 s) | 1.22 times the bound |
| The matrix's `casting_gateway`, 20 seeds: median, 90th percentile, worst | 1.42, 1.82, 2.15 | 1.42, 1.47, 1.51 |

My first guess was that the machines were short of processor time, and the second that members filled the channel by serving other camps. The simulator
gave 1.17 for the same fleet, because there the cast reached its full rate before the gateway's queue had formed. Its case therefore narrows the uplinks for the first 4 s.

A slow cast also made members take themselves for wired, so the gateway changed every 10 to 25 s. That is a fault of its own.
