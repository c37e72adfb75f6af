# `fleet --wait` said GO on waking

**Found by** a model testing programs that use Kestrel's output. After 25 s of suspension it gave 0 beside a running laptop that was not ready.

**Cause.** It judged rows that its own pause had made silent.

**Fix.** That of bug 24: a watcher that has been paused counts afresh.

**Test.** `test_a_watcher_that_was_suspended_counts_again` in `tests/system/test_exits.py`.
