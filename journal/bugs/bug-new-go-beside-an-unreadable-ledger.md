# A publisher that could not read its last ledger stood for the version before

**Found by** a model testing the go. With mode 0 on the ledger of v2, the publisher's peer went on with v1. A watcher on another machine said GO for v1,
and a laptop exited with 0 on it.

**Cause.** One ledger that was denied failed the reading of all, and `mark_lost` took that failure to mean that nothing was lost.

**Fix.** `mark_lost` leaves such a ledger out, as the peer does. Commands that report on the state folder still fail with the cause.

**Cost.** The complaint says "damaged or gone". The peer's log has the true cause.

**Tests.** `test_a_publisher_that_cannot_read_its_last_ledger_prevents_a_go` and `test_nor_does_it_confirm_the_version_before`.
