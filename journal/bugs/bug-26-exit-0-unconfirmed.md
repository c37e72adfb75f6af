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

## A remembered word

That fix left three wrong answers. A relay counted for 10 minutes after a clean stop of the peer that it heard from. A peer with no
first contacts believed any neighbour. And a relay reused for 4 s a hop the answer that it had fetched for another laptop, which was
found by reading.

**Cause.** A witness said what it believed, and not how it knew.

**Fix.** One rule: a source must have had this list since the asker started. A testimony carries the age of the source's word, counted
back from the asker's own stamp. With no first contacts only a publisher is a source. The 10 minutes are deleted.

**Tests.** `test_a_relay_does_not_confirm_a_version_that_the_stopped_publisher_has_replaced` and the two after it in `test_exits.py` fail without it.
`test_a_relay_confirms_while_the_publisher_is_off` demanded the 0 that the first of them forbids, and the relay cannot tell the two apart.
Its relay now has no first contacts.

**Cost.** A laptop that starts after the publisher's peer has stopped gets 1 from a relay that depends on that peer. It did so
before, after 10 minutes. Laptops that had asked before the stop still get 0. A relay of an earlier release confirms nothing to
this one. Questions and answers are a few bytes longer.

**What no rule can tell.** A version that was signed on a machine which no source has heard from is unknown to all who can be asked.
Asking only publishers would not cure that, since any machine with the key may become one.
