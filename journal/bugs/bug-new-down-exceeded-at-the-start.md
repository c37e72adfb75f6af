# A very small `--down` is exceeded while a peer meets its neighbours (fixed in part)

**Found by** a model testing the network and seeds, with packet counters. With three bundles, 30 holders and `--down 32kbit`, 2.8 times the cap came in
during the first 20 s, and 1.08 times in the next 20. With one bundle and one holder at 64 kbit/s it was 1.03. The excess is about 30 to 250 kB for each start.

**Cause.** Each neighbour sends its handshake, heads and marks at its own pace. `Downlink::update_grants` counted only reports, and carried no debt.
A capped peer also met as many neighbours as its whole link could afford.

**Fix.** Every datagram counts, and a burst is paid off from the grants. Membership takes the cap for the link's rate.

| Simulated, with 30 holders, over about 22 s, six seeds | Before | After |
|---|---|---|
| Cap of 500 kbit/s | 534 to 547 | 497 to 509 |
| 128 | 168 to 172 | 131 to 136 |
| 32 | 76 to 81 | 61 to 73 |

**What failed.** At 32 kbit/s about 85 kB remain for each start, with only 7 neighbours. That fits 30 machines that each send five copies of a dial,
though we did not count them. The debt is not paid off there either, probably because grants have a floor.
A capped peer could ask not to be dialled, but a fleet in which all are capped would then have no neighbours, so we did not try that.

The debt had no bound at first, and a model testing the fix saw a peer that had been serving fetch at half its cap. It now ends after about 20 s.

**Cost.** At 128 kbit/s the bundle takes 26 s for 22. A capped peer has fewer neighbours.

**Tests.** `test_down_covers_the_meeting_of_many_holders` in `tests/system/test_small_caps.py` passes.
`test_a_very_small_down_holds_from_the_start_among_many_holders` is still expected to fail.
