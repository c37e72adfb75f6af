# Laptops stayed on a cast of which they heard only the ticks

**Found by** a model testing with random faults, among them paths that drop packets of over 1,280 bytes.

Such a laptop stayed on a running cast for 30 s at a time, and fetched nothing by unicast. It said that no neighbour had the missing parts, beside a whole holder.

**Cause.** A member judged a cast by the share that it had heard over the cast's whole life. That falls slowly, and stays at one for a latecomer that has heard nothing.

**Fix.** A member leaves once the ticks have told of over 128 packets in a row that it missed, and may return when any data arrives. One tick counts for at most 16, so that an outage is not taken for this.

**Test.** `NarrowPath.LaptopsLeaveACastWhoseDataNoLongerReachesThem`. Over four seeds, that fleet took 47 to 57 s, and now takes 29 to 34 s. With real programs, three such laptops of six took 70 s, and now take 44 s.

**Cost.** On one shared channel their unicast now competes with the cast. Of 20 simulated runs there, 17 ended sooner, one as soon, and two 7 and 13 s later. A short cast with one such laptop took 30 s, in place of under 28.
