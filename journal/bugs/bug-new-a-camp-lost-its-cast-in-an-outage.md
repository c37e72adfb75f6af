# A camp on a switch lost its cast in an outage

**The problem.** In a real run of 20 camps at 300 Mbit/s, one camp was cut off for a minute, and its gateway was killed. Once the link was back, its laptops
got 3 to 20 MB/s by unicast for 40 s. Then a cast began, and all had 26 MB/s.

**The cause.** While nothing comes, members challenge each other, and casts start and end. In the simulator, in about one run in four none was running when the link came back,
so unicast began. On a switch, the members together soon get more than one link carries. A cast must then promise three times what each gets, after 2 s of testing.
The first probe came sooner, so its verdict was "needless", and the next waited for 5 to 60 s. The real run's verdicts were not logged, but its rates fit this.

**The fix.** That higher bar guards slow ports against a first cast. It no longer holds where any cast has been heard in the last ten minutes.

| Simulated, 30% loss, cut off for 40 s, with 40% of the laptops killed | Runs that ended with no cast |
|---|---|
| 48 laptops with thin uplinks: before; after | 2 of 10; none of 10 |
| 12 laptops with fast uplinks: before; after | 6 of 24; 4 of 24 |
| The same, if members instead hold unicast back when the first new segment comes ([patch](bug-new-a-camp-lost-its-cast-in-an-outage.patch)) | 3 of 12, as before |

A run with no cast sent 5 to 15 times the bytes. It took only a second or two longer, since simulated laptops pay nothing for that. In the four runs that are left,
unicast filled 75 to 97% of the laptops' links. The fix has not been tried on real machines.

We first blamed only the growing pause between probes, but a probe that came at once gave the same verdict.
