# A test demanded `complete` for a copy that a program had already changed

**Found by** CI, once, in `test_programs_that_open_commit_and_close_lose_no_row_across_many_switches[False-lone]`. It gave up
waiting for the `complete` of version 9. No row was lost.

**Cause.** Three clerks write to the database all the time. One got to the new file between the switch and the peer's last
look. The peer found a log with changes, and rightly did not call the copy complete. A repair waits while a program has the
file open, and the clerks never rested. So the peer said `modified` for as long as the test waited, as the manual says it does.
With every `close` of the peer delayed by 8 ms, the old test failed in the same way at version 2.

**Fix.** The test was wrong, so it is replaced. Every version must still reach `complete`, and every committed row must still be
found. Only if the peer has installed the version and first says that it is changed do the clerks rest until `complete`, which
adds a repair to what is tested. Limits, seed, number of switches and the clerks' pace are unchanged. With the same delay the new test rested once,
and passed.

**What failed.** At first the clerks rested only once the peer said `modified`. With a peer that always lost the race, its three restores could be used up
before that. They now rest at `discarded` too, and the test passes with such a peer.

**Wrong guess.** That the repair had stalled, since no packets were fetched. None are while the copy is modified.

**Not done.** The peer could announce `complete` without that look. That would call a copy complete which it could know is not.
