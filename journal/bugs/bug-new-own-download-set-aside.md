# Publishing what was being fetched set the peer's own download aside

**Found by** a model checking recorded histories. Each half-fetched file was named as a user's work, and stayed in `_aside`.

**Cause.** The publication replaced the ledger, so the sweep took the staged tree for an unknown one.

**Fix.** A version that is served in place does not own a staged tree. One that is marked as never installed is then removed like any
other that has no record.

**Test.** `test_waits.py::test_publishing_what_is_being_fetched_sets_nothing_aside`. No cost was seen.
