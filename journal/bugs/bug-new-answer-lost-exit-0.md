# A command whose answer could not be written gave 0

**Found by** a model testing programs that use Kestrel's output. `status`, `verify` and `fleet` with `--json > FILE` on a full disk wrote
nothing, said nothing and gave 0.

**Cause.** Each ignored the result of its writes.

**Fix.** The first failure is kept, and every command ends by naming it and giving 1 in place of 0. The command's work is still done.
A reader that has closed its pipe, as `head` does, is no failure.

That fix missed `run`, whose events a thread writes, as a model testing users' programs found. It too now gives 1 if an event
was refused, or still had no room at its end.

**Tests.** `test_an_answer_that_cannot_be_written_is_no_success` and `test_a_peer_whose_events_cannot_be_written_gives_1` in `tests/system/test_exits.py`.
