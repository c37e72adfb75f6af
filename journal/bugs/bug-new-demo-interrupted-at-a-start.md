# An interrupted demo blamed a peer that it had only just started

**Found by** CI, once, in `test_an_interrupt_is_no_success_and_cleans_up`.

**How it showed.** The summary said `failed` and "peer1 exited with 143", where it should say `incomplete`.

**Cause.** The demo asks its peers to stop with SIGTERM. A program that has not yet set up its signals is ended by that, and the demo took it for a crash.

**Fix.** An end by the demo's own request is no fault.

**Test.** `test_demo.py` slows each start with strace, and interrupts in one. It failed before.

**Cost.** None.
