# What `verify` finds beside a frozen peer can be forgotten (open)

**Found by** a model testing our fixes. The peer was then killed, and `status` said `complete`. 0.3.0 does the same.

**Cause,** from reading. `verify` leaves the record to a peer that still listens.

**What failed.** Recording it whenever the peer did not answer left sound files marked as wrong once that peer went on.

**Test.** `test_and_if_it_was_frozen_and_is_then_killed` is expected to fail.
