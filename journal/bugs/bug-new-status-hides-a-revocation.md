# `status` did not say that its machine was shut out

**Cause.** The reason was one form of "no neighbour", which the peer tells only once it has lasted. A stopped peer told nothing.

**Fix.** The peer gives that reason at once. If none runs, `status` reads the trust records, as `key list` does.

**Test.** `test_status_says_why_a_machine_is_shut_out`, which was an expected failure.
