# No signal ended a peer at the finish line

**Found by** a model testing the fleet's view, with `--exit-when-complete` and a hook that hung.

**Cause.** Only the peer's loop took signals, and they stayed blocked once it had ended by itself.

**Fix.** `SignalWatch` takes the first signal on a thread of its own until the command returns. The second ends the process, whatever
the other threads wait for. It costs one thread.

**Test.** `test_a_second_signal_ends_a_peer_that_waits_at_the_finish_line` in `tests/system/test_exits.py`.
