# A longer route left a crawl for good

**Found by** a model testing delivery. A round trip that grew from 24 to 124 ms left a sixteenth of the rate. One that grew to 584 ms while the peer was idle left a quarter.

**Cause.** Added delay passed for a queue. The rule that unmasked it ran only in Drain, and a falling rate raises the target until Drain ends. Nothing timed the way back,
since a parent that holds all sends no reports. So the controller steered by half of the true round trip.

**Fix.** One watcher in every state takes delay that ignores the rate for the path's. Sending parents are timed every 3 s, and a round includes lasting delay on the way back.
See [the design](../design/net/estimates-age.md).

**Test.** `tests/sim/changing_links_test.cpp`. The tester's scripts now complete in 68 and 74 s, as their controls do.

**Cost.** A ping and its answer every 3 s, for each sending parent that has no other reason to report.
