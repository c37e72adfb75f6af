# A push gave up while it was still hearing of the fleet's past

**Found by** the developer, with real processes. Beside 500 bundles, at 600 ms and 20% loss, `publish --push` from a new state folder signed nothing after 60 s.

**Cause.** A first contact confirms only a peer that knows all heads, which come at about five a second there. The wait was a fixed minute, although `--timeout` promises to count from the last progress.

**Fix.** Each new head counts as progress.

**Test.** `test_it_waits_for_as_long_as_the_fleets_past_keeps_coming`.
