# One outage ended the fetching of an earlier version through a relay

**Found by** a model testing the latest fixes. Nobody had all of version 2, so a laptop fetched version 1 through a relay. After its lid was shut for 15 s, it never went back to that.

**Cause.** Our fix for relays that offer a version which nobody has. A version that had run dry once was never tried again.

**Fix.** When nothing is left to try, every version has another go.

**Cost.** A laptop that can get nothing changes its target every few seconds.

**Wrong guess.** The test failed after an unrelated change, and we looked for a second stall. The laptop had finished. The test had asked for a flag
that is cleared as soon as the newest version is the target again, and now asks which version was last completed.

**Test.** `Relays.GoOnWithTheLastWholeVersionAfterAnOutage` in `tests/sim/relay_test.cpp`.
