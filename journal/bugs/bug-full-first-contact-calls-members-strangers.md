# A full first contact called members strangers

- **Found by:** a model testing the core at its limits.
- **How it showed:** With 256 lanes, 35 of 120 laptops got nothing, and were told of another fleet.
- **Cause:** A good ticket with no room got a stranger's 403, and no lane was ever taken back. Callers' queues had no total either.
- **Fix:** See [the decision](../design/net/a-crowd-by-tcp.md). A listener now holds as many callers as it has lanes. Past that it answers 503, and both ends say that it is full.
- **Test:** `test_a_first_contact_shares_its_lanes_out_and_then_says_that_it_is_full`. The total of the queues, and the wait for a handshake's place, have no test of their own.
- **Cost:** What is in a lane that is taken back can be lost.
