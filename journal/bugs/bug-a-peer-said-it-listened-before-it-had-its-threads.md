# A peer said that it listened, and then ended for want of a thread

**Found by** CI, where `test_a_peer_outlasts_a_time_without_new_threads` failed once and held up a whole batch of fixes.

**How it showed.** A peer printed `listening`, its user reached the limit of processes, and it ended with "Resource temporarily unavailable".

**Cause.** It still started four threads after that event. The test waited for another thread's name, which proved nothing about those. A call with a time limit also threw if it could have no thread, and a seed's probe makes one at any time.

**Fix.** The event comes once the peer has every thread that it cannot do without. A call that gets no thread counts as one that did not answer. The test no longer waits for anything but the event.

**Test.** That one. With eight at a time on one core, it failed 10 runs of 40 before and none after. **Cost:** none.
