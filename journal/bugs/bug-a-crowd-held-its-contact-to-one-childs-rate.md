# A crowd held its first contact to one child's rate

**Found by** a model that measured a contact's memory. With 250 laptops of 2 Mbit/s, two runs of ten brought half as much in 35 s. On busier cores, two of eight brought next to nothing.

**Cause.** An uplink starts at the rate of its first child's batches, and grows once the gauge shows that it has carried that much. But 250 children shared 262 kB/s for the index's top page.
Each got a few packets and gave up, so no flow lasted long enough to be timed. In one real trace the budget stood still for 12 s.

**Fix.** While an uplink starts and has no queue, what it has spent counts as carried, if the gauge shows under half of that. Reported arrivals still bound the growth.
In the simulator, the source had sent 34 to 78 MB after 4 s, against 3 to 9 MB (four seeds each).

**Test.** `ChoiceOfParents.AFastContactSpeedsUpWhileACrowdAsksOnlyForPages`.

**Wrong guesses.** We first blamed trading among the laptops, and then their trials of TCP. Both cost a little. A second real trace showed another slow start: the source left its start at once and took 17 s to reach 15 MB/s, probably because busy cores passed for a queue. That is not fixed.
