# Bug 42: a source with a slow disk delivered nothing

**Found by** a model testing delivery.

**How it showed.** With its only source reading at 4 MB/s, a fleet gained under 0.5 MB in 40 s, while the source read 156 MB.

**Cause.** A child took 0.45 s of silence for a dead parent, and asked for other segments. Their reads queued behind the
abandoned ones, so every read ended after its request had.

**Fix.** A parent whose child has waited 100 ms for the disk says so in its reports, in a bit that was unused. The child
waits while it hears that, for up to two minutes. Other parents may still take over a late piece.

**Test.** `SlowDisk` in `tests/sim/persistence_test.cpp`. The old code delivers 0 bytes there. The first script now shows a
laptop gaining 51 MB in the 40 s.

**Cost.** Ten small reports a second to each waiting child. A member that lies about reading holds a request for two minutes.
A child of 087e4df ignores the bit, and still stalls.

**Wrong guesses.** My first test set the simulator's disk speed, and passed on the old code: that speed was only for writes.
I did not build patience that grows with each stall, since one useful packet resets it. Reads of ended requests are still not cancelled.

**What this fix broke at first.** A read on a hung share never returns, so the parent said for ever that it was reading, and its child
asked for no other bundle. The test of hung shares caught it in two runs of CI. A parent now says so only while the disk has given a blob
of that version, or the wait began, within 5 s. `test_a_child_that_waits_for_a_hung_read_still_fetches_other_bundles` covers it.
