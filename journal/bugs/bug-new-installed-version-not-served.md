# A restarted peer did not serve its installed version

**Found by** a test's set-up, which failed once in a full run. Run 200 times at once, it failed 21 times.

**How it showed.** A relay that held version 1 started beside a laptop with a part of version 2, whose only source was gone. The laptop
should have fallen back on version 1. It waited for as long as the test ran, because the relay named version 1 but offered none of it.

**Cause.** The relay heard of version 2 before its store had told the node which segments of version 1 it held. The lender then took the
version over as one that was already being served, and never looked at it again. A larger bundle takes longer to open, so it is more exposed.
The same mistake was made for a version whose index could not be read at the one moment when it was lent.

**Fix.** The keeper hands over a location only once the node has heard of its segments. The lender serves any version that has none yet,
and after a failure tries again each minute, as it does for a segment.

**Tests.** `Succession.TheInstalledVersionIsServedHoweverSoonAfterAStartTheNextIsHeardOf` and
`Succession.TheInstalledVersionIsServedOnceItsIndexCanBeReadAgain` failed before the fix. The set-up then passed 200 of 200 runs.

**Cost.** None seen.

**Wrong guess.** The laptop still counted the killed source as a neighbour, so I first blamed that source's stale offer. A trace of the
offers showed that it was rightly distrusted within a second.
