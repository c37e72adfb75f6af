# A wiped first contact handed a push its own peer's word back

**Found by** a model testing the fixes to `publish --push`.

**How it showed.** The server's peer had been off for version 2, and taught the contact version 1. The push signed another version 2, and gave 0.

**Cause.** The contact said that it was wiped only until it had any head.

**Fix.** It says so to the only machine that it has met since, unless it has published itself. Visitors and commands do not count.

**Test.** `test_push.py::test_nor_does_a_wiped_one_that_has_heard_only_the_peer_beside_it`.

**Cost.** Such a push waits for a laptop, even if its peer had missed nothing. A fleet with no third machine must restart the contact, which ends the doubt.

## What no program can do

In each pair, the server and the contact have the same files and get the same datagrams, so they act alike. The laptop that knows better is off.

| A push must be refused | It must be signed, or no fleet could begin or recover |
|---|---|
| The only first contact is installed afresh, within the hour after `init` or before a push with `--number 1` | That machine is the first contact of a new fleet |
| A wiped contact has heard only from a machine that was off for version 2 | There is no version 2 |

To wait for more machines only moves the second row. To end the hour after `init` would refuse every new fleet's first push, and its retry with `--number 1` is the first row again.
Both are expected failures, in `test_push.py` and `test_misled_pushes.py`.
