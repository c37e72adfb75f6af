# `--exit-when-complete` removed its only bundle and gave 0

**Found by** a model testing the clients, at a round trip of 1.5 s.

**Cause.** The exit code was fixed at the finish line. The peer then hands over its status, which takes a round trip, and goes on taking heads meanwhile.

**Fix.** It looks at its bundles until the end, and gives 1 if one has been withdrawn, or replaced by a version whose command has not succeeded.
A newer version that is only on its way changes nothing, as if it had come a moment later.

**Not taken.** Refusing heads while it leaves would keep withdrawn files on a machine that has heard of the withdrawal.

**Tests.** `FinishLine.WhatComesWhileThePeerLeavesCountsIfItTakesTheCopyAway`, and `test_a_withdrawal_that_comes_while_the_peer_leaves_gives_no_0`
in `tests/system/test_exits.py`, which failed before. The finder's script passes.
