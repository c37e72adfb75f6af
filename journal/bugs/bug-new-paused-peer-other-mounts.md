# `publish` refused to sign beside a paused peer

**Found by** `test_it_says_that_a_version_is_served_only_when_the_peer_does`, which failed in one full run of six.

**How it showed.** `publish` said that the paused peer had another user or other mounts, and gave 2. It had neither.

**Cause.** It read its own table of mounts and then the peer's, and other tests were mounting meanwhile. That is inferred: the failed run left no
record of which comparison differed. `/proc/locks` can also skip a line while other locks end.

**Fix.** Two processes with one mount namespace and one root have the same mounts, with no table read. A list of locks that lacks the peer is read again.

**Test.** `test_mounts_that_change_do_not_pass_for_a_peer_with_other_mounts`, which failed before. `test_a_list_of_locks_that_has_skipped_the_peer_is_read_again` makes the first readings come back empty.
