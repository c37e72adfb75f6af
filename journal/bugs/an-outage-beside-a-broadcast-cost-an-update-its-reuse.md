# An outage beside a broadcast cost an update its reuse

**Found by** a model testing [the turn from a narrow path to a broadcast](narrow-segments-never-ended-on-a-broadcast.md).

**How it showed.** A laptop was updating 20 MB through a narrow path of 1 Mbit/s, which failed for 15 s while a poor broadcast was heard. The update then took 12.6 MB of that path and 92 s more, where it had taken 2.1 MB and 12 s.

**Cause.** Each segment that the broadcast touched started again with nothing, so it lost the bytes that the old version has for it.

**Fix.** It is recalled from the store like any other, and leaves out only the packets of the other form.

**Test.** `test_an_update_that_a_narrow_path_has_begun_still_reuses_the_old_version`.

**Cost.** One more read of each such segment.
