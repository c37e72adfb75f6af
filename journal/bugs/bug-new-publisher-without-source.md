# A publisher whose folder was gone never recovered

**Found by** a model testing the operator's tools. It did not fetch the version from a holder, gave no go, and refused to import it.

**Cause.** A published version stayed in place for good.

**Fix.** Once the published path has been absent or empty for 20 s, the version becomes a download, as a seed does. If the path returns before
anything has arrived, it is served in place again. Edited files do not count, since that is how the next version is made.

**Cost.** A publisher whose drive is away for longer, beside a holder, gets a copy in `OUT`, and keeps that up from then on.

**Tests.** The two `Places.PublishedFiles...` tests.
