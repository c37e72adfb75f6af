# A very small `--down` is exceeded while a peer meets its neighbours (open)

**Found by** a model testing the network and seeds, with packet counters. With three bundles, 30 holders and `--down 32kbit`, 2.8 times the cap came in
during the first 20 s, and 1.08 times in the next 20. With one bundle and one holder at 64 kbit/s it was 1.03. The excess is about 30 to 250 kB for each start.

**Likely cause,** from reading. Each neighbour sends its handshake, heads and marks at its own pace. `Downlink::update_grants` counts no handshakes,
carries no debt, and always leaves half of the cap for data.

**Not tried.** Taking the excess from the grants cannot be enough, since it alone can be more than the cap. A capped peer would have to meet its neighbours more slowly, or
tell them a pace for all that they send. That is a change to membership or to the protocol, and was judged riskier than the excess.

**Test.** `test_a_very_small_down_holds_from_the_start_among_many_holders` is expected to fail. In the simulator, 67 to 76 kbit/s pass a cap of 32 with 30 holders, and 34 with one.
