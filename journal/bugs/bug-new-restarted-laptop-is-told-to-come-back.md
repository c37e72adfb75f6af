# A laptop that was often restarted was turned away by its only contact

**Found by** a system test that failed now and then, and traced by a model fixing the store. After about 14 kills in half a minute, the source answered only that it was busy, and the laptop stayed cut off for two minutes.

**Cause.** Each small version is a first copy, which earns less than a restart costs, so the source was in debt throughout. Two rules then took one laptop for a crowd.
A dial within 0.5 s of the last answer was told to wait for half as long as the debt had lasted, and the laptop doubled that, to as much as 120 s.
And a lone caller was answered without credit for 8 s, which ran out while it stayed away as it had been told.

**Fix.** A few callers wait only for each other, 0.5 s for each. Each has 17 answers rather than 8 s, and has them afresh once one has reached it.

**What failed.** The first fix only renewed the 8 s after a handshake. The system test failed again, in about one run of ten of the whole suite.
We guessed that pings to dead connections kept the source in debt for good, but those end after 3 s.
About 700 kills of real processes showed the lasting debt and never the stall, which needs a shallow debt at the moment of the dial. So the cause is shown in simulation only.

**Cost.** None seen. The number of answers without credit is bounded as before.

**Tests.** `Membership.ALoneLaptopIsSoonBackAfterEachRestartThoughTheSourceIsInDebt`, which saw waits of 22 s without the fix,
`Allowed.ACallerKeepsItsAnswersWhileItStaysAway` and `Allowed.ALoneCallerIsAnsweredHoweverOftenItRestarts`.
