# A crowd filled its slow channel with dials, for good

**Found by** a model running `bench/uneven --crowds`. In seed 92023, 87 laptops share 5.9 Mbit/s with a queue of 490 ms. They had 2% after 275 s.

**Cause.** The first handshakes filled the queue, so nobody could prove near. Each laptop went on dialling for mates, and dialled more because it was starved, up to 40 neighbours.
The gateway's probes failed too. They called every 10 ms, and each call brought 16 answers. A crowd's extra patience went only to one that had been counted before the timing began.

**Fix.** In a crowd that awaits a cast, a neighbour that is said to be near counts as a mate, and only the gateway explores. A probe calls at most twice in a round trip, and counts its crowd at its deadline.

**Test.** `CrowdBehindALink.GetsGoingOnASlowChannelWithALongQueue`. The old code delivers a ten-thousandth there.

**What failed.**

| Try | Result |
|---|---|
| Whoever is heard on a crowd's LAN is near, whatever its round trip | Worse: six seeds of eight had under 8% after 60 s. Members then probed and reported to each other |
| Measuring such neighbours again | No gain |
| The crowd gathers for as long as its queue is long | No gain, and a distant namesake could have kept it waiting for good |

**What is left.** The first half minute is still mostly control traffic, and the gateway can change several times.
