# `--exit-when-complete` gave 0 without a confirmation

**Found by** models testing the known issues, the history and the fleet's view.

**How it showed.** The exit code was 0 on an old version for a laptop with no first contacts that reached nobody, or that was
stopped while it searched, and behind a relay whose link had just been cut. It was also 0 with every bundle withdrawn.

**Causes.** `FinishLine` took "no contacts and no answer" for success, did not ask whether the line had been crossed, and counted a
withdrawal as a bundle. A relay went by its bearings, which stay good for 80 s on a dead link.

**Fix.** `FinishLine` decides once, when it is crossed, and needs a witness and a live bundle. A publisher with no first contacts
is its own witness, as it would be for any other peer. A relay that is asked now asks the peers through which it is in touch,
hop by hop, and says that it is learning until one answers.

**Tests.** The first four in `tests/system/test_exits.py`, and `tests/cli/finish_line_test.cpp`.

**Cost.** `import` followed by `run --exit-when-complete` with no peer in reach now gives 1. A relay's word takes up to half a second
and a round trip longer for each hop. Behind a link that has just died the exit code 1 takes up to 90 s. No format changed.

**Left as documented.** A relay counts for 10 minutes after a clean stop of the peer that it hears from, or nobody would get 0 once
the publisher is packed. A peer with no first contacts believes any neighbour.

What is left is an expected failure in `tests/system/test_open_witnesses.py`.
