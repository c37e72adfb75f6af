# Saved packets were deleted on the news of a version that nobody holds

**Found by** a model checking recorded histories. A laptop on a thin link heard of version 2, whose files were gone. It deleted its packets of
version 1 at once, fell back on that version 10 s later, and fetched them again.

**Cause.** `Succession::record_others` took a change of target for final.

**Fix.** Packets stay for as long as the peer could go back to their version: until a later one is whole here, or forbids it. They also go
with their version when that must make room. `discarded` announces either.

**Tests.** `test_versions.py::test_saved_packets_outlast_the_news_of_a_version_that_nobody_holds` and
`Succession.FallingBackFindsThePacketsThatWereSavedBeforeTheNewerVersionCame`. Two tests of `Succession` expected the early deletion, and now
expect the same bytes to be announced later.

**Cost.** The packet logs of up to four replaced versions stay on the disk during an update.
